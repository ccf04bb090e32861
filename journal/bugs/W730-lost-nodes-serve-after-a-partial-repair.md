# W730: lost nodes served after a reboot if their repair was unfinished

**Found by** a model tester of the fixes for [W441](W441-lost-nodes-confirm-each-other.md) and [H690](H690-power-loss-awaits-a-replaced-member.md).

**How it showed.** A spare had taken some of the 24 replicas of n1 when the three running nodes were lost. After a recovery from n1 and their reboot,
they returned 4 of 24 deleted records, and acknowledged writes to them.

**Cause.** A member counted as replaced only once no group had it in its target. A repair moves two replicas at a time, so the shards that had moved awaited nobody until it ended.

**Fix.** A member counts from the first group whose target omits it, and for as long as it has former replicas.

**Test.** `TestMemberIsReplacedFromTheMoveOfItsFirstReplica`.

**Cost.** If the silent members may have every key, the shards that have moved away from them now wait like their other shards.

[W731](W731-decommission-hides-a-survivor.md#before-the-finalization) extends this to the time before an upgrade is finalized.
