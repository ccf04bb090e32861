# H38: after `recover`, a copy still awaited the lost nodes

**Found by** a model tester of the replication fixes. The fix of [L20](L20-single-voter-copy.md) caused it, so no release has it.

**Symptom.** A copy that restarted right after its recovery served nothing, and no empty node could join. Of two surviving copies,
one stayed unready until the lost nodes were replaced.

**Cause.** A copy awaits all nodes while its voters are no majority of `--replicas`. The exception for a forced membership was only in
memory, and did not cover the copy that the recovery had removed from the group.

**Fix.** The file `unconfirmed` lists the forced groups. Another copy of the directory clears that list. A voter that has left its
group awaits only the known voters, as a node without a replica does.

**Tests.** `TestRecoveredCopyServesAfterAnImmediateRestart` and `TestCopyThatARecoveryRemovedAwaitsOnlyTheRemainingVoter`.

**Cost.** That file has version 2.
