# W46: the fix of H107 made originals join a recovered copy whose `--join` named one of them

**Found by** a model tester of the fix of [H107](H107-lost-node-awaits-uninvited-node.md), which caused it. No release has it.

**How it showed.** A copy of n0 was recovered while all originals were down, with only n1 in its `--join`. n1 and n2 returned 15 s before the original n0.

- If n0 had been down since the copy, n1 and n2 set their data aside and joined the copy. Both returned 404 for a record that they had acknowledged.
- If n0 had run after the copy while n1 was down, n1 joined the copy and stayed there. It returned 404 for that record, and served a record of the copy.

Each case showed in 2 of 2 runs. Before that fix, only n1 set its data aside, and it rejoined the originals once n0 ran. All three then answered correctly, in 2 of 2 runs of each case.

**Cause.** The emptied n1 preferred the copy's invitation to n2, which was in its own `--join`. In the first case, it then invited n2.

**Fix.** The fix of H107 was reverted. H107 only leaves nodes unready until a `--join` is corrected.

**Test.** `TestEmptiedOriginalPrefersItsClusterToARecoveredCopy` failed in 2 of 2 runs with the reverted change applied to commit fb080b87.
