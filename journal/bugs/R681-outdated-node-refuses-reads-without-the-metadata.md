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

**A third cause.** A voter names a leader that has failed silently for one or two more seconds, and the three members that a round asks may lack the schema. A request caused only one round, and waited for only a second.
With four nodes, the non-voter was paused and its peer port refused connections while an index was added. Then the leader and another voter were paused, and the non-voter resumed. Its first key read failed for the schema in 3 of 7 runs.

The rounds now repeat while the node lacks the announced schema, and the request waits for the retry timeout of 3 s, as it does for a shard's election. None of 8 runs then had that failure. In 5 of them, and in 2 of the earlier 7, the read went on to fail because its shard had lost its majority too.
Ignoring a named leader that does not answer was not adopted, because a slow leader would then let a schema spread that a rollback has undone.
`TestDiscoveryOfAnAnnouncedSchemaIsRepeatedDuringOneRefresh` and `TestAnnouncedSchemaMayComeFromAnotherNode` fail without the two changes.

If no reachable node has the schema, a request now fails after 3 s instead of one, and the rounds continue without requests.
