# The first scan looked for every file in an empty snapshot

- **Found by:** One `dataset create` of 1.5 million files that took 263 s on a loaded machine, against 24 s in the manual.
- **Showed:** On a quiet machine, it took 15, 16 and 21 s in 0.6.0, and 24, 25 and 34 s at 2310725e. It now takes 12.6 s, in one run. The rest of the 263 s did not recur.
- **Cause:** The record of committed members looked up each file of a new member, although nothing was committed.
- **Fix:** An empty snapshot is not searched.
- **Cost:** None.
- **Test:** `tests/coordinator/inventories/test_members.py`.

The first commit's doubled exchanges are no regression. It took 120 and 192 s in 0.6.0, and 121 and 122 s at 2310725e; the exchanges were not counted.
By `needs_second_search`, all small files are read again if one of them has no sampled row, because only that shows whether another new file contains it. That has a chance of about 8% in the benchmark.
