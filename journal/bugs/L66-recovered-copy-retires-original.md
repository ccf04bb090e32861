# L66: `recover` on a copy that joined only itself made a healthy original lose its writes

**Found by** a model tester of fixes. 0.4.0 has it too. The fix of [L59](L59-lost-nodes-serve-after-move.md) brought it back for an original with a leader.

**Symptom.** The original's `--join` named the address of a recovery drill on a copy of n0, and the original n0 was down.
n1 and n2 set their data aside and joined the copy. All 100 records written since the copy were absent.

**Cause.** A lost node took its own `--join` as proof that the recovery was meant for it. If a move had cleared n0's address, it skipped the stamps too.

**Fix.** If the lost nodes are a majority of some group, a survivor at a new address must name their cluster in its own `--join`, as the procedure for a move requires.
An inspection returns that list, and an invitation proves it for another name of the same address. A cleared address skips the stamps only for a survivor
that missed the move and is at its own recorded address. The first attempt lacked that last condition, and failed in the second before the copy's first election.

**What no fix can do.** In history A, n0 is copied and stays down, and the copy is recovered as a drill. In B, n0 is moved and recovered for good.
With equal flags, all disks and messages are equal, so n1 and n2 act alike: A requires that they serve, and B that they set their data aside.
Only the flags can decide. A survivor that joins only itself is taken for a copy, which destroys nothing, and leaves L59 open for that case.
One whose `--join` names the originals is a moved node, as in H17.

**Tests.** `TestOriginalKeepsItsWritesIfOnlyItsJoinNamesARecoveredCopy` and `TestCopyWithoutAnIncarnationIsNoNodeThatMissedAMove`.

**Cost.** The remainder of L59. It includes a `--join` with other names for the lost nodes, once the survivor has replaced them all and sends no invitation.
