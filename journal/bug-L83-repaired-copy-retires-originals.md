# L83: a repaired copy retires the originals, although its own original ran after the copy

**Found by** a model tester of the fix of W77. 0.4.0 has it too, and so does a build without that fix.

**How it showed.** With all originals down, a copy of n0 was recovered at n0's address, and got two replacements. It then moved, with n1 and n2 in its `--join`.
All three originals started and acknowledged a write. After n0 stopped and the copy restarted, n1 and n2 moved their data to `retired-*`, and no original served that record.

**Cause.** From the code: one node's move begins no incarnation, and once the copy has recorded its address, only a running n0 shows it to be a copy.
Until the originals start, these are the steps of [W77](bug-W77-lost-nodes-ignore-later-move.md), in which n1 and n2 must set their data aside.

**Workaround.** Keep the cluster out of a copy's `--join`, as for L75.
