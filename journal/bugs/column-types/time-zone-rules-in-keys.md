# Cached values outlived an update of the time zone database

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `time_zone_update_keeps_stored_sums`: a refit was 64 standard errors off.
- **Cause:** No key had the rules. The code version also omitted SciPy, Numba and Unicode.
- **Fix:** The keys of stored sums, level totals and levels have a digest of each zone's offsets, as the process uses
  them. Validation returns that digest, and different ones refuse the job. The coordinator keeps no levels of zoned
  columns. The code version has those of Python, SciPy and Numba. Every reply has the digests too, so a worker that
  restarts with other rules in the middle of a job refuses it. Layouts and thinned rows on disk have them in their keys.
- **Rejected:** A digest of the whole database in the handshake, which would disconnect workers over zones that no model
  uses.
- **Cost:** Each job on a zoned column has a validation exchange; not measured.
- **Tests:** `programs/refit/test_zone_rules.py`.
