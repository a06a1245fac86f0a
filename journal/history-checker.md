# The history checker

**Problem.** Thousands of answers under faults must be compared with a pooled fit, by code written
from the manual alone. Fits must be long enough for faults to hit them, and the check must be cheap.

**Rows from a grid.** Every row is one of 8,640 points, so a block is a vector of counts, and a pooled
fit of 5 million rows is a dense fit with frequency weights. Each block version has its own claim
frequencies and keeps its row count. I guessed that one wrong block moves an estimate by more than
0.5 standard errors; one case gave 0.496, so the test states the limit that matters, 0.1.

**Which rows a snapshot has** does not come from the product. One client changes one file at a time
and commits a list of hashes that it computed; every snapshot that anyone sees must be one of those.
Another client commits without options at random moments.

**Mistakes in the checker.**

- It counted every truncated file as uncommitted, and reported 15 and 3 violations in two runs where
  a fit had used the other replica. That is the documented behaviour. The replacement checks both
  directions: a damaged file refuses a fit if and only if its path is not in the snapshot. A new
  fault writes such a file.
- One episode drew the loss of an etcd disk twice and crashed the run. Episodes now draw without
  replacement.
- With a delivery every 2 to 8 s, most jobs that waited through an outage had lost their block by its
  end: 1 of 270 fits on SQLite was seen to cross a restart. With pauses of up to 24 s and a client
  that polls the epoch, 55 of 649 were.

**Limit.** Few contributions are discarded in these runs (48 in 4,311 fits, none a duplicate), so the
ledger's guards are exercised mainly by `tests/simulation`.
