# T8: three tests failed without a fault of the product

**Found by** a model developer, in CI runs on a busy machine. No assertion, limit or seed changed, and nothing in the product.

| test | cause | fix | afterwards |
|---|---|---|---|
| `TestVerifyCountsDamageBesideUnindexedChanges` | It wrote to the index beside the builder, which must be the only writer. The race detector reported that. | It takes the builder's turn. | 20 of 20 passed under `-race`. |
| `TestUpdatesApplyOnceAcrossLeaderCrashes` | It uses the real clock, and under `-race` it shared one processor with the package's simulated tests, which never idle. Round trips took 1.5 s, and the 3 s search for a leader expired. | It is not parallel. | 22 of 22 passed under `-race`, in about 2 s. The failure took 35 s. |
| `r44_restart_with_low_limit_is_refused.py` | It passed unexpectedly. Its 2,400,000 records exceed the 2,365,849 that a build with cgo allows, but not the 2,437,939 of CI's build without cgo. | It writes 3,000,000 records. | It shows R44 on the build without cgo. |

A first guess for the third was that the start had not counted the last writes. Its log rules that out: the start counted all 2,400,000.

**Review.** A model tester who did not write the changes found the first two tests as strict as before. A model reviewer [checked the third](../review-of-fault-tests.md#r44s-script).
