# H444: a node that joined after the copies broke a rollback of the whole cluster

**Found by** a model tester.

**How it showed.** n1 to n3 were restored, and n4 was not. If n4 had replicas, all three set their data aside. If it was a spare, they took its undone schema, and the metadata accepted no further change.

**Cause.** A node took any newer metadata of its incarnation, and any peer's stamps.

**Fix.** [An unknown node proves nothing](../unattended-identity-changes.md). Metadata comes only from a holder of replicas or a metadata leader, and stamps count only from members.
The later node reads a leader's metadata, finds its own undone, and detaches with its data. `recover` refuses to run while an unknown node has newer metadata, which it would have adopted before.

| rejected option | reason |
|---|---|
| Refuse the later node once all metadata voters have denied its version | The first restored node to start would still adopt that version. |
| Refuse all messages of unknown nodes | A node that has missed a join may be needed for the new voter's majority. |
| Let the later node set its data aside | If the others were rolled back by mistake, it holds acknowledged writes, and would delete them after its join. |

**Tests.** `TestRollbackOfTheClusterIgnoresLaterNodes` draws the kind of node and the order of the starts. `TestLaterNodeWaitsForAResetAfterARollbackOfTheCluster` runs on processes,
and `TestNewerStateOfAnUnknownNodeNeedsALeader` covers a node that has only missed a join.

**Cost.** Each node reads the whole metadata from the leader once after its start, and after each time without a leader.

**What remains.** Later nodes that are a majority of the metadata's voters are a running cluster, beside which the restored disks are outdated. The later node also answers requests until the restored metadata has a leader.
