# T0: CI failed on a busy machine

**Found by** a model tester who ran `.ci/run` at a load average near 120. The coordinator's tests were then repeated in six processes on two cores.
Every cause was in a test.

| test | wrong assumption | fix |
|---|---|---|
| `TestFacetsAreExactAcrossNodes` | A node that receives no frame for 0.6 s is isolated, but the fixture has no heartbeats. Its fake nodes also share one lock, so one scan makes all of them miss a probe. | The fixture's transport is never silent, and requests retry for a minute. Isolation and timeouts have their own tests. |
| `TestOnlyTheClientsEfLimitsWidening` | No call arrives after its search has returned. | Each search has its own fixture. |
| `TestReadReturnsLargeRecordsInOrderWithinBudget` | A call that lost to a hedge has released its memory by then. | The test waits for the release. |
| `TestWriteThatWasNeverSentIsUnavailable`, and whichever test ran beside it | Nobody listens on a stopped node's ephemeral port. Another fixture did, and answered its calls. | The fixture reserves its ports. |
| `TestWriteFixture` | 70 MiB of writes cause a store checkpoint. That is false if a shard had moved away and back. With a delay that lets it move, the test failed, and passes after the fix. | It writes one segment more. |
| `TestCheckpointRequiresTheCommitsDuringItsWrite` | The store's maintenance is idle, so the race detector failed it once. | It waits until that is true. |
| `TestRecoverFromAnOldCopyIgnoresLostWitnesses` | A started node listens within 500 ms. | The command waits for the connection. |

The coordinator's tests failed 3 of 38 runs with the first three causes. After those were fixed, 3 of 83 failed, all in tests that stop a node or ran beside one.
