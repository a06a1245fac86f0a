# With etcd 3.4.16, no large result could be read

- **Found by:** The first run of `benchmarks/leader_memory.py` at full size, with conda-forge's etcd.
- **Showed:** Each download of a fit of 2,000 parameters failed with "received message larger than max (16781280 vs. 4194304)".
- **Cause:** A page has up to 64 chunks of 256 KiB, or 4,096 records. That release's gateway sends at most 4 MiB. Debian's 3.4.23, which the tests use, has no such limit.
- **Fix:** `EtcdStore.iterate_range`, which all reads of ranges use, halves its page after that error.
- **Cost:** Three failed requests for each large blob on such an etcd.
- **Test:** `test_range_is_read_in_pages_that_fit_the_gateways_limit` in `tests/store/test_etcd_gateway.py`, with a mock of that gateway.
