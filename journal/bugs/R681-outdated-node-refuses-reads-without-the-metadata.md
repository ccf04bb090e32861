# R681: a node that had missed a schema change refused reads while the metadata group was down

**Found by** a model tester, in a review of the [schema announcements](../schema-announcements.md).

**How it showed.** A node was paused or stopped during a schema change, and returned while the metadata group had no majority. Its first key reads waited for a second, and then got `UNAVAILABLE`.
Release 0.6.0 answered them.

**Cause.** A node that had heard of a newer schema waited only for the metadata group. Discovery fetched that schema from another node meanwhile, but the request ignored it.

**Fix.** The wait also ends once the node's own copy has the announced version. The same holds for a write that a leader has refused for a new embedding.

**Test.** `TestAnnouncedSchemaMayComeFromAnotherNode`.

**Cost.** None while the schema is current. Such a request still waits for the next round of discovery, and is `UNAVAILABLE` if that takes over a second.

**What remains.** With the fix, 2 of 11 runs still had `UNAVAILABLE`, for up to 4 s. Both followed a pause, probably because a buffered poll of the dead leader suspends discovery for 3 s.
Running discovery whenever a newer schema is announced was not adopted: a node that has outlived a rollback also announces one, and its state might then spread while a leader exists.
