# H692: no command ended the wait of a rolled-back cluster for a replaced member

**Found by** a model tester of the fixes for W441 and L442.

**How it showed.** A spare had replaced the dead n1. The three running nodes were then restored without a reboot, and waited for n1.
`resume` advised `recover`, `recover` found nothing to recover, and `decommission` found no leader.

**Cause.** [The proof of a rollback](L442-resume-ignores-proof-of-rollback.md) refused every waiver, also that of [a replaced member](W441-lost-nodes-confirm-each-other.md), which is no witness.

**Fix.** A node whose witnesses have all answered accepts the waiver of the replaced members, and of no other node. The survivors of a known recovery are witnesses.

**Test.** `TestRollbackOfTheClusterResumesWithoutAReplacedMember`.
