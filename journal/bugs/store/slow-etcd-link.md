# A slow link to etcd ended leaderships and stopped reads

- **Found by.** An independent tester (a model), on the protocols.
- **Scripts.** `slow_etcd_link_ends_leaders`, `slow_etcd_link_hangs_result_reads`.
- **Symptom.** Large results could be neither saved nor read.
- **Cause.** One short timeout limited each whole transfer.
- **Fix.** A download times out only without progress. Buffers hide an upload's progress, so its attempts double their
  timeout until a deadline that allows 10 kB/s.
- **Cost.** Not measured.
- **Test.** `store/test_etcd_gateway.py`
