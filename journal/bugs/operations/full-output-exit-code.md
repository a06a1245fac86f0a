# A full standard output gave exit code 120

An independent tester (a model) of the clients and connectors found it (`full_standard_output_exits_120`).
The interpreter flushed the unwritten bytes again at exit, and replaced exit code 1. `main` discarded them only after a
broken pipe, and now does so after any error of the output. The cost was not measured.
`test_full_output_exits_with_1` in `tests/cli/test_interruptions.py` shows it.
