# Upgrading to format version 3, and damaged input

**Problem.** The fixtures of `tests/compatibility` open old stores, but nobody had followed the documented steps on
running deployments, in both directions, and several readers of 0.4.0 had no fuzz test.

**The check.** Deployments of 0.2.0 and 0.3.0, each on SQLite and on etcd with TLS, ran three nights and left 3 and
8 jobs unfinished. Each was upgraded with `pip install .`, ran three nights, went back by a restore, ran a night, and
was upgraded again. Every result kept its bytes, every job resumed, and every night was compared with statsmodels.

| Found | Decision |
|---|---|
| After a restore, `nightly.sh` withheld the next night. It passed 1.5 as an explicit delivery limit, which is broken if the store lacks the previous snapshot | The script leaves the default to the refit. Withholding would be stricter, but every recovery would need `ACCEPT_JOB`, and the two limits on the rates still apply |
| The first refit of a 0.3.0 result said that its levels had changed. Its design had only gained column types and periods | That cause needs other parameter names |
| The script of 0.3.0 refuses a night that 0.4.0 has published | Documented: `NEW_FIT=1` |
| `deltalake` reads an empty log file, as an interrupted copy leaves it, as a version without actions. The scan lost that version's files, or kept those that it removed | An empty version is a problem of the table. A torn or zeroed one already was |
| A null character in a Delta path raised an error in the scan | A problem of the table |
| A malformed schema or schema index in an inventory failed the commit with an internal error | Checked on arrival, for the transmitted files only. The first attempt also rejected the empty schemas that workers send for unused indices, which a compatibility test found |
| A truncated record of the store gave a bare decoding error | The error names the key |
| The error of an invalid role quoted the value, which can be a token | It lists the roles |
| A refit of a saved model without `link` failed after its rounds | An invalid request |

**Not detectable.** A Delta log that ends after a whole version or line is valid, and only a stated result shows what
it lacks. Delta checkpoints and the store's small records have no checksum, so a change that still decodes is not seen.
