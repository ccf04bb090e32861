# R681: a node that had missed a schema change refused reads while the metadata group was down

**Found by** a model tester, in a review of the [schema announcements](../schema-announcements.md).

**How it showed.** A node was paused or stopped during a schema change, and returned while the metadata group had no majority. Its first key reads waited for a second, and then got `UNAVAILABLE`.
Release 0.6.0 answered them.

**Cause.** A node that had heard of a newer schema waited only for the metadata group. Discovery fetched that schema from another node meanwhile, but the request ignored it.

**Fix.** The wait also ends once the node's own copy has the announced version. The same holds for a write that a leader has refused for a new embedding.

**Test.** `TestAnnouncedSchemaMayComeFromAnotherNode`.

**A second cause.** With that fix, 2 of 11 runs still had `UNAVAILABLE`, for up to 4 s. Both followed a pause, probably because a buffered poll of the dead leader suspends discovery for 3 s.
Running discovery whenever a newer schema is announced was not adopted: a node that has outlived a rollback also announces one, and its state might then spread while a leader exists.

A request that waits for an announced schema now makes the node ask all metadata voters at once, for at most 300 ms. If none names a leader, it runs a round of discovery at once. That is the condition of the periodic discovery, without its 3 s.
`TestAnnouncedSchemaIsDiscoveredWithoutALeader` fails without that round, and `TestAnnouncedSchemaIsNotDiscoveredBesideALeader` without its condition.

**Cost.** None while the schema is current. Otherwise each round calls every metadata voter once more.

**What remains.** A request can still be `UNAVAILABLE` in the second for which a voter names a leader that has failed silently, or if none of the three members that a round asks has the schema.
