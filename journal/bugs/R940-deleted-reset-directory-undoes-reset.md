# R940: the deletion of `reset-*` undid `reset`

**Found by** a model tester. No release has it.

**How it showed.** A node with an old `retired-*` directory was reset after a recovery, and the operator deleted `reset-*` before the start. The node did not join, and asked for a reset.

**Cause.** The name of that directory was the only record of the reset, so the retired data counted as the node's former membership again.

**Fix.** `reset` also creates an empty file, `.reset-TIME`.

**Test.** `TestOnlyItsOwnIncarnationPrunesRetiredDataAndNonePrunesResetData`.
