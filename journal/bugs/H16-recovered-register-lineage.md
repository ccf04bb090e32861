# H16: a restart after `recover` set aside the only copy of a shard

**Found by** a model tester of membership.

**Symptom.** After a recovery from a lagging survivor, a node that became a metadata voter again set its data aside at a clean restart, with `files are from different times`.

**Cause.** The metadata register was stamped with its Raft index, which that recovery lowers, and the Raft log keeps the highest stamp. The protection of an only copy also applied only to `--replicas 1`.

**Fix.** Version 2 of the register stores its own counter, which always exceeds the Raft log's. A register of version 1 from a recovered cluster is checked only for its cluster ID.
A damaged node that is the only voter of any shard exits, and leaves its data in place.

**Test.** `TestRegisterLineageSurvivesALowerIndex` and `TestSoleVoterAfterARecoveryIsNeverSetAside`.

**Cost.** A format version. A damaged node whose metadata still lists it as the only voter needs an operator, even if a repair has just added another.
