# Model review of the parallel write path

A model that wrote none of this code read the changes from d1a9706 to b586118 in storage, replication, shards, control, admission, the index's
write side and the coordinator's fan-out. It also read the Raft replica, the Raft log, and most of the host and the store whole. It did not read the assembly kernels.
Its own fixes have had no second review.

## Faults fixed

Each test failed before its fix.

| fault | fix | test |
|---|---|---|
| A restarted node whose `--join` named a running copy of its cluster exchanged Raft messages with that copy, and **set its own data aside**. With real processes, that happened both to an original and to a node of the copy. | See below. | `TestRestartedNodeIgnoresACopyOfItsClusterInJoin`, `TestMemberIgnoresASeedInACopyOfItsCluster` |
| A new node whose `--join` named a cluster and its copy joined either one. | It exits. | `TestJoinThatNamesAClusterAndItsCopyIsRefused` |
| A catch-up that ended during `verify` lowered the worker count. The check kept the old pool and **panicked, which costs a rebuild of the index**. | Each slice takes the current pool. | `TestCheckStructureAllowsFewerWorkersAfterAYield` |
| After a split between the checksum and its scan, `verify` **reported the child's unindexed changes as stale rows**. | It skips the moved records. | `TestVerifyIgnoresRecordsThatASplitHasMoved` |

A cluster and its copy have the same cluster and node IDs, and every call tells its recipient the caller's address. Only the last option was built.

| option | verdict |
|---|---|
| A new cluster ID once all members have moved | A member that returns at its former address cannot be told from an original. |
| Two logs that each lack the other's witnessed stamp are a fork | It misses a node that joined after the copy, which the other side never witnessed. |
| Inspect an unknown address anonymously, and ignore it if either node also runs where the other side records it | Chosen. It needs one of those two counterparts to answer. A moved node whose former address drops packets finds its cluster up to 500 ms later. |

## Variants of earlier faults that found nothing

| earlier fault | variant | test |
|---|---|---|
| A split's child without a majority | Its only replica is lost, and a follower still has the unapplied split. | `TestSplitChildRecoversAfterItsOnlyReplicaIsLost` |
| | Sender and recipient crash at three steps of its first transfer. | `TestSplitChildRecoversAfterCrashesDuringItsFirstTransfer` |
| A failed sync | Every pair of syncs fails, in up to three processes, before a power loss. Each test fails without its log's protection. | `TestAcknowledgedEntriesSurviveAnyTwoFailedSyncs`, `TestSyncedFramesSurviveAnyTwoFailedSyncs` |
| Absent records during a split | Facets and grouped searches; requests while the directory still has the deleted range. | `TestAnswersAreCompleteWhileARangeChangesOwner` |
| | A strong sorted query at the child, before the parent's changes are indexed. | `TestStrongQueryOfAChildOmitsNoUnindexedChangeOfItsParent` |
| Early expiry | Half of up to 8 clocks are ahead, with every set of nodes down. | `TestNoMinorityOfClocksAndOutagesAdvancesTheTime` |
| Runs that merge differently on replay | Random repeated sequences, truncations and restarts, with blobs: 60 seeds. It does not detect the removal of `removeChangesUpTo`, which a directed test does. | `TestMergedRunsSurviveRepetitionsCleaningAndRestarts` |

Two runs of `bench --mix churn` used 400 dimensions, three lists, a purge and `GOMAXPROCS=16`. One had a single node under the race detector, and the other three nodes.
All 13 restarts after SIGKILL loaded their checkpoints. There was no race, violation, rebuild or finding of `verify`. The race detector does not see off-heap memory.

## Read without finding a fault

| change | why it holds |
|---|---|
| Blobs before the store's lock | A slot counts as uncommitted before its frame can close the segment. A sync covers all blobs that precede its end. Segments are still created in order of number. |
| Removal of segments without the sync mutex | A segment is unlisted under that mutex, and no sync touches it afterwards. |
| Entries that end early | The count uses only stored fields, and a deleted row has none, so it does not depend on where a replica ends its transactions. Operations with an unknown outcome keep it across chunks. |
| Late barriers and start tokens | A token's time follows the arrival of the request, and a barrier is reused only if it was sent after that. |
| Fan-out on one goroutine | Each call completes once, into a queue with room for all. Either a call or its hedge is used. |
| The worker pool | A loop waits only for items that have started, so a caller that holds the index lock needs no blocked worker. |
| The graph's checkpoint beside the builder | A reused slot is marked allocated before it is occupied, and compaction pauses. |
| Entries that `recover` imports | They pass through Raft and the outbox, and do not raise the commit index. |

No test that changed in that range was weakened to hide a fault. Expected values changed with the behavior: the beam widths, the share of bulk deletes,
and 10 instead of 14 candidates read. The checker accepts a purge's refusal only if it names an index that the run dropped.

## Left

- `verify` does not compare the rows of a child that splits off during it. Their checksum is still compared.
- Discovery cannot recognize a copy while the counterparts of both nodes are down.
- An entry that ends early is proposed again with all its remaining operations, so a batch of large records logs a quadratic number of bytes.
