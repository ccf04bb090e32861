# The fixture and the test tiers of 0.6.0

## One fixture with every stored form

The archive of 0.5.0 had no text, named embedding, source version, update or shared blob, so a later change could have broken any of them unnoticed.
Most of them need only more writes. Two need a state that a small node does not reach by itself.

| form | condition | how the writer reaches it |
|---|---|---|
| 4-bit codes | 4,096 distinct embeddings of 256 dimensions, and index memory that is half full | A 128 MiB node gets a further embedding of 1,536 dimensions until the codes convert, and then drops it. That also stores a dropped embedding. One of 4,096 dimensions was refused, because an embedding reserves memory for every record. |
| Shared blobs | Blobs fill half of the previous file of the Raft log | Listings follow the large payloads that force the store's checkpoint. |

A switch that forces the conversion would have been shorter, but the archive would then not be what the released binary writes.
The reader has 512 MiB, at which a rebuilt index would keep int8 codes, so its check of the metric shows that the checkpoint was read.
On a saturated machine, the writer's last round took so long that the store had flushed it. An archive needs that round in the Raft log alone, so only `-save` now requires it.
`TestReleasedFixtures` still replays such a round from each archive.
The archive has 7.8 MB, against 2.4 MB for 0.5.0. Its embeddings repeat 8 or 16 values, but their codes hardly compress.

## The race stage

`internal/index` took 324 to 687 s in each of five processes under the race detector, on a busy machine, and so decided the time of CI.
Its 122 tests take 268 s of CPU time without the detector. Two profiled tests took about 7 and 13 times as long with it, mostly in its own read hooks, so there was no hot helper to fix.

| option | verdict |
|---|---|
| More processes | They save no CPU time, and the machine is already saturated. |
| Smaller data under the detector | Recall limits and cell counts depend on the size, so each test would need a second set of limits. |
| Skip the costly tests that call the index from one goroutine | Chosen. |

The choice came from a coverage profile of each test above 2.2 s. Sixteen of them take 117 s, and reach about 40 of the 11,219 covered statements that no other test of the package reaches,
most of them arithmetic on codes. Boosts, audits, partitioned facets and checkpoint loads add more, and so stay. The integration tier still runs every test.

## The long tier

Every test that only this tier has ran on 2 cores, with the planted bugs and one seed of the lag tests. The wide ranges of seeds did not, and the recall matrix ran 50 of its 190 cases.
One test failed: `TestMoveSurvivesCrashOfDestination/builder/after-reconcile` never reached its failpoint,
because a destination now receives a peer's index and reconciles nothing.

| old case | new case | why it is as strict |
|---|---|---|
| The destination crashes while it builds the moved shard's index. | The test first deletes the received checkpoint before its installation, so that the destination builds the index, and crashes in that. | The seed, failpoint, workload, limits and checks are the same. |
| | The destination crashes during the installation of a received index. | It is a further case. |

The first attempt paused the senders instead. Their keepalives held the transfer open for a minute, which is longer than the test waits.
