# Format version 2

**Problem.** Every field that 0.3.0 added has a default, so format 1 could have stayed. The question was
what 0.2.0 does with what 0.3.0 has written: after a downgrade, or on a client that nobody upgraded.

| Written by 0.3.0 as format 1 | What 0.2.0 did |
|---|---|
| A fit with a spline, a probit link or a time zone | `verify`, `tables` and `predict` called the file damaged, and advised writing it again |
| A store whose dataset has a key | It served the store, and committed a file that repeats every key. The key was gone afterwards, also for 0.3.0 |

**Options.**

- Keep format 1. The second row loses a setting and doubles rows without a message.
- Write format 2 only where a new field is used. It keeps a downgrade possible for some stores, but each
  later field must then be classified, and a mistake is silent. Not built.
- Always write format 2, and read both. Chosen. A store changes version in the first write of a term, so
  there is no migration to interrupt. Stored results keep their bytes and their version.

**Checked** on deployments of 0.2.0 with TLS, on SQLite and on etcd, upgraded by the documented steps. Each
had two snapshots, six finished jobs and a delayed one. The results kept their bytes, the delayed job
finished under its idempotency key, `verify --recompute` passed, and three more nights ran, as did refits
of a 0.2.0 file and of a 0.2.0 job. 0.2.0 then refused the store by its version.

My first instructions for going back were wrong: 0.2.0 cannot restore a backup over a store of format 2.
0.3.0 can, and the restored store keeps the backup's version until a coordinator leads it.

All 299 command options and Python names and parameters of 0.2.0 that a script listed still exist, and the
examples of its command manual, Python manual and tutorial run unchanged.
