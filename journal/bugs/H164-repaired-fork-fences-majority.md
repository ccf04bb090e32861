# H164: a disk that was repaired twice separately fences the healthy majority

**Found by** a model tester of the fix of H117. It predates that fix.

**How it showed.** A sole survivor was copied after `recover`. The copy was repaired with two nodes. The original was then repaired with two others, one of which was replaced again.
When the original started beside the copy's two nodes, their metadata was fenced, in 2 of 2 runs before H117's fix and 3 of 3 after it. No node set data aside.
Shards were fenced too in two of the runs after that fix, and in none before. That difference has no explanation.

**Cause.** Probably the original's higher term. Both histories have committed entries that the other lacks.

**Why 0.5.0 left it open.** No fix was tried. Either history may hold acknowledged writes, and the fence is what keeps them, as in L24.

**Fix by [declared identity](../declared-identity.md).** Only one of the two directories matches the local stamp. The other needs `recover`, and gets another incarnation.

**Test.** `TestSoleSurvivorAndItsCopyAreRepairedAsTwoIncarnations`.
