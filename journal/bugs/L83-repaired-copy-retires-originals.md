# L83: a repaired copy retires the originals, although its own original ran after the copy

**Found by** a model tester of the fix of W77. 0.4.0 has it too, and so does a build without that fix.

**How it showed.** With all originals down, a copy of n0 was recovered at n0's address, and got two replacements. It then moved, with n1 and n2 in its `--join`.
All three originals started and acknowledged a write. After n0 stopped and the copy restarted, n1 and n2 moved their data to `retired-*`, and no original served that record.

**Cause.** From the code: one node's move begins no incarnation, and once the copy has recorded its address, only a running n0 shows it to be a copy.
Until the originals start, these are the steps of [W77](W77-lost-nodes-ignore-later-move.md), in which n1 and n2 must set their data aside.

**Attempt.** `checkSurvivorStamp` also applied after the survivor had recorded its move: at the survivor always, and at a lost node whose process had had a Raft stream from the survivor's ID, which W77's had not.
The script then passed 3 of 3 runs. But really lost nodes that were paused through the recovery, the repair and the move kept serving a deleted record, in 3 of 3 runs.
Without the attempt they set their data aside in 3 of 3. That failure is in the documented procedure, whereas this bug needs the cluster in a copy's `--join`, so the attempt was undone.

**Why no complete fix is possible.** Let the copy be down while the originals acknowledge their last write. No message then passes between the two sides, so that write could equally have preceded the recovery, which is W77.
The disks, flags and messages of the two histories differ only in wall-clock times, which may be wrong. n1 and n2 must keep their data in one, and set it aside in the other. The data stays in `retired-*`.

**Workaround.** Keep the cluster out of a copy's `--join`, as for L75.

**Fix by [declared identity](../declared-identity.md).** No message from another incarnation sets data aside. The originals wait until their own voter, or `resume`, confirms them. A drill uses `fork`, which they ignore.

**Test.** `TestOriginalsKeepTheirWritesOnMeetingARecoveredCopy`.
