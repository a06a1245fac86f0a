# Upgrades of real clusters, and the package of 0.6.0

The fixtures in `tests/compatibility` show that recorded stores open. They have no running nodes of an earlier release, no TLS, no
nights of Delta tables and no downgrade. This check adds those, and follows only the changelog and the manual.

## Clusters

```sh
PATH=$PWD/.tools/bin:$PATH .venv/bin/python benchmarks/upgrade.py
```

It installs each release from its commit, with this checkout's dependencies. A cluster comes from that release's `init`, and has three workers on
loopback. It has one coordinator on SQLite, or three on three etcd members. Each file has 20,000 rows.

| Step | What happens |
|---|---|
| Before | The release's own script publishes nights with appends, a correction and a removal. The datasets have replicas, worker-local paths and, from 0.4.0, a replicated Delta table and two Delta shards. From 0.3.0, the last night breaks a limit. Further jobs are fits with up to seven sets of options, a refusal and reviews |
| The stop | Two workers are paused while a fit is submitted and, from 0.3.0, a refit, which from 0.4.0 also commits. The store is backed up with those jobs unfinished |
| After | The jobs end. Each stored result has the same bytes, and each saved file gives the same prices and passes `verify`. Each snapshot lists its rows, and is fitted unless a file was overwritten |
| Nights | The held night is accepted. The new script publishes an append, a correction and Delta deletes. Two models move to `fewround run` |
| Restore | 0.6.0 restores the earlier backup, the lost rows are committed again, and a night is published |
| Downgrade | The backup is restored again, and the earlier release publishes a night |

Every night and unfinished job is compared with statsmodels on the pooled rows, including the earlier release's own nights.
The limits are 0.01 standard errors, and 1% of each standard error.

| From | Store | Snapshots | Stored results | Priced files | Unfinished jobs | Pooled fits | Worst drift | Worst relative change of a price | From the stop to ready workers, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.2.0 | SQLite | 6 | 15 | 13 | 1 | 30 | 0.0015 | 1.1e-15 | 20 |
| 0.2.0 | etcd | 6 | 15 | 13 | 1 | 30 | 0.0015 | 1.1e-15 | 24 |
| 0.3.0 | SQLite | 6 | 17 | 14 | 2 | 32 | 0.002 | 1.1e-15 | 15 |
| 0.3.0 | etcd | 6 | 17 | 14 | 2 | 33 | 0.002 | 1.1e-15 | 18 |
| 0.4.0 | SQLite | 12 | 27 | 22 | 2 | 52 | 0.002 | 0 | 12 |
| 0.4.0 | etcd | 12 | 27 | 22 | 2 | 53 | 0.002 | 0 | 13 |
| 0.5.0 | SQLite | 12 | 27 | 22 | 2 | 52 | 0.002 | 0 | 14 |
| 0.5.0 | etcd | 12 | 27 | 22 | 2 | 53 | 0.002 | 0 | 21 |

All eight passed on commit 4feb18f6. The case of 0.3.0 on etcd passed only in its second run, with the fix below, which the other cases on etcd also had for a part or all of their run. The times are from
three cores that ran up to four cases at once, with the kernels already compiled.

### What failed

- **A command crashed at its exit.** One `model create` ended with a segmentation fault, with three coordinators and TLS.
  [A probe's thread was still in OpenSSL](bugs/operations/probe-at-exit.md). One-coordinator tests and tests without TLS cannot show that.
- **A refusal had a remedy that only `dataset commit` could follow.** A correction with only `--expect-rows` is the first refusal that most users will meet. It said to
  repeat the command with `--dry-run --output FILE`, which `run` rejects, and with which `refit` writes no file. It now names that command.

Three wrong expectations of the script were documented behaviour. A held night is published if it is repeated with a wider limit. A repeated call fits an imported held
night again, so its job has a new id. After a restore, the next night is held unless the lost rows are first committed under their night's name.

## The manual of 0.5.0

Its examples ran against 0.6.0: those of the README, both parts of the tutorial with freMTPL2freq, the commands, Python, HTTP, formulas, penalties, access, backups, the
nightly script and the loop that restores a worker. The steps that need root, systemd, a second machine or the repair of an etcd member did not run, and of its benchmarks only the options were checked.
No option of a command, Python name or keyword, or documented route of 0.5.0 has disappeared.

One example is refused: the README's `refit --commit --expect-rows N`, if the night restates a file, as `synth --night` does. The changelog has its upgrade step, and it works with
the list of hashes.

The changelog's results to compute again lacked seven of the [wrong answers](known-issues-0.5.0.md) that 0.5.0 listed. It also lacked that 0.5.0 shows 0 as the previous coefficient of a redefined
named term, which gave a shift of 12 standard errors in a trial.

## The package

| Installation | Result |
|---|---|
| `make demo` in a fresh clone | 109 s on one core, with a drift of 1.2e-8 |
| A wheel from the source distribution, on Python 3.11; `git+file://` on Python 3.13 | The README's night, `verify --recompute`, the report, both exports and the demo work. The dashboard's scripts, style and icon are served with their bytes |
| The wheel with only `delta`, `iceberg` or `s3` | A night of each kind of location is within 3e-13 standard errors of statsmodels. Without the extra, the refusal names it |
| `uv pip install --resolution lowest-direct` | 20 of 790 sampled tests failed |

The sample was every fifteenth test of each file in most packages, and was stopped at about nine tenths. Twelve failures came from llvmlite 0.44, which lacks a pass that the fused kernel
uses, so the bounds are now llvmlite 0.45 and Numba 0.62. Eight came from a test's oracle, which used an option of SciPy 1.17. All 20 then passed. Every name that the source takes from a dependency's
module exists at the bounds, with its keywords where it has a signature. That check cannot see methods, as the failure in llvmlite shows. The whole suite has not run on the bounds.

The step of `.ci/run` that installs PostgreSQL ran with a simulated `apt-get` and an empty package database. It selects the server, whose package has `initdb` where the script and the tests look.
The conda-forge route of `tools/install-programs` installed `initdb`, `postgres` and `pg_isready` in one directory.
