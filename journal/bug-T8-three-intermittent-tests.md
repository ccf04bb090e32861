# T8: three tests failed now and then

**Found by** a model developer, in one CI run on a busy machine. No assertion, limit or seed changed, and nothing in the product.

| test | cause | fix | afterwards |
|---|---|---|---|
| `TestVerifyCountsDamageBesideUnindexedChanges` | It wrote to the index beside the builder, which must be the only writer. The race detector reported that. | It takes the builder's turn. | 20 of 20 passed under `-race`. |
| `TestUpdatesApplyOnceAcrossLeaderCrashes` | It uses the real clock, and under `-race` it shared one processor with the package's simulated tests, which never idle. Round trips took 1.5 s, and the 3 s search for a leader expired. | It is not parallel. | 22 of 22 passed under `-race`, in about 2 s. The failure took 35 s. |
| `r44_restart_with_low_limit_is_refused.py` | It passed unexpectedly. The store closes without a flush, so a start does not count the records that only the Raft log has. | The last writes replace existing records. | In 6 of 6 runs with `SIGKILL`, the start counted every record. |

The third cause is inferred: 14 repeats with `SIGTERM` did not show it. In 1 of 3 with `SIGKILL`, the store had 2,351,496 of the 2,400,000 records, and the node started.
It then returned the last record of every batch, so nothing suggests a loss.
