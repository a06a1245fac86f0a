# An allowed version of pyarrow dropped a categorical's zone

The maintainers found it by running the tests of frames, files, models and results with pyarrow 23 and pandas 2.2.3.
`month(start)` of a frame's categorical was 12 for midnight on 1 January in Paris.

pyarrow 23 and 24 convert such a categorical to UTC times without a zone; 25 to 27 keep the zone. The package now requires 25.
`test_categorical_of_times_keeps_its_zone` in `tests/notebook/test_frame_types.py` fails with 24, and passes with 25.
