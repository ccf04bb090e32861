# R50: a `--join` that named two clusters was accepted if one seed was slow

**Found by** a model tester who read the code, and reproduced by a model developer.

**How it showed.** With the seed of one cluster paused for 5 s, a new node joined the other cluster and received a shard. Without the pause it exited.

**Cause.** A seed that did not answer in 1 s counted as down.

**Fix.** The node waits up to 10 s for a seed that accepts connections without answering, unless that is the address of a member of the cluster that it has found.
It cannot wait longer or for an unreachable address, which may be a hung or removed node that it is meant to replace.

**Test.** `TestJoinIsRefusedIfTheSecondClusterAnswersLate` failed before the fix.

**Cost.** A join takes up to 10 s longer if such a seed is hung, and 3 s longer if its packets are dropped. Both follow from the timeouts, and were not measured.
