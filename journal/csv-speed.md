# Reading a CSV file

0.5.0 read CSV 3 to 12 times as slowly as 0.4.0, because it checks quotation marks, totals and codes. The checks stay.

Two files of 2 million rows were profiled: `synth` rows from pandas (328 MB, no quoted cell, six columns of distinct floats), and
freMTPL2freq three times from pyarrow (109 MB, every text quoted).

| Cause | Seconds of the profile: floats; quoted | Change | Afterwards |
|---|---|---|---|
| The pattern for quoted cells starts with a look-behind, so it is tried at every byte, and each cell takes a Python step. The reader's own last row has a quoted cell, so no file skipped this | 10.4; 21.9 | NumPy marks a file whose quoted cells need no repair and have no line feed. Any other file takes the loop | About 0.3; 1 |
| Each distinct number was matched against the labels of totals, and hashed four times | 5.5; 0.3 | Only cells with another character than those of a number are matched | Under 0.5 |
| One thread | | The parser and the columns use all cores. A file with an invalid row is parsed again by one thread, which knows the row's number | 15 core-seconds in 8 s |

In three alternating runs on four cores of a busy machine, the floats took 7.9 to 9.3 s against 0.5.0's 24.5 to 27.1, and the quoted file 2.2 to 2.5 s
against 14.3 to 15.6. pyarrow alone, without any check, takes 0.6 to 2.1 s and 0.2 to 0.5 s. What remains is the dictionary of each column of
floats, and the check that no two codes are one number.

Marking the whole file at once took 11 bytes for each of its bytes, so it is done in chunks of 64 KiB.
