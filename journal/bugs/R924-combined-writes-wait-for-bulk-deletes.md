# R924: puts and single deletes waited for the bulk deletes that shared their call

**Found by** a model tester. No release had the bug.

**How it showed.** Beside 16 clients that sent batches of 300 deletes, one put in six took 500 ms. So did the single deletes of a Go client that also sent such batches.

**Cause.** A leader paces a command of eight or more deletes for up to 500 ms, and a [combined call](../combined-writes.md) has one response.
The coordinator's queues ignored the kind of operation. The Go client's separated all deletes from the rest, but not paced ones from single ones.

**Fix.** Both queue keys have an `admission.WriteProfile`, which applies the leader's own rule to each shard's command. So a batch with a bulk delete in one shard and puts in another counts as paced too.

| three nodes on four cores of an AMD EPYC, alternating runs | before | after |
|---|---|---|
| puts over 100 ms, through HTTP | 96 of 574, 96 of 545, 85 of 676 | 0 of 1,478, 1,510 and 1,516 |
| p90 of the Go client's single deletes, ms | 515, 520, 514 | 3, 3, 6 |

**Other ways in which parts affect each other.**

| way | verdict |
|---|---|
| A part was sent again after its caller's timeout. | Fixed as [W960](W960-timed-out-part-overwrites-the-next-write.md). |
| One part needs a newer schema. | The others wait at most 100 ms ([H820](H820-invalid-part-delays-combined-call.md)). |
| A create near the record limit waits for fresh reports. | Deletes have another profile, but edits in its call wait for that one exchange too. Left as it is. |
| One slow write postponed the hedges of its endpoint until the next success, even hours later. | Fixed: its duration applies only to writes that start within twice that duration (`TestSlowestWriteExpires`). |

**Tests.** `TestPacedDeletesHaveTheirOwnQueue`, in the client and in the coordinator.
