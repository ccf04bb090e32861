# W87: lost nodes ignore a survivor that was recovered from an older disk at a new address

**Found by** a model tester of the fixes of [L78](L78-restarted-copy-retires-originals.md) and [K12](K12-mixed-files-and-only-voters.md). Commit fde6f95f caused it. No release has it.

**How it showed.** n0 was recovered from an older disk at a new address, with the lost nodes in its `--join`. They returned with n0 in theirs, served a deleted record,
and acknowledged a write that n0 never had. They set their data aside if n0 was recovered from its current disk, and on commit e223a693 and on 0.4.0.

**Cause.** `findOriginal` takes a missing stamp as evidence of a copy, even if each `--join` names the other side. L78's journal mentions that cost,
but the operations guide says that a lost node sets its data aside as soon as it reaches a survivor.

**Attempt.** `checkMayFollow` skipped the stamps if the node's `--join` named the survivor, the recovery had found the node silent, and no process remained at the survivor's old address.
The script then passed 3 of 3 runs. But with the original n0 started 5 s after n1 and n2, both set their data aside, and a record that all three had acknowledged got 404, in 3 of 3 runs.
Without the attempt it got 200 in 3 of 3. The attempt was undone.

**Why no fix is possible.** That second history is a drill on a copy, with each side in the other's `--join`. Until the original n0 starts, its steps are those of this bug, so all disks, flags and messages are equal.
n0 can start after any delay. The guarantees let a node follow a copy only if it has not seen the original run since, and this bug requires the opposite. Ignoring the survivor sets no data aside.

**Fix by [declared identity](../declared-identity.md).** Lost nodes stop at any contact with a successor, whichever side calls, and after any reboot.

**Test.** `TestLostNodesStopOnMeetingASuccessor`.
