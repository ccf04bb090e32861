# H66: after `recover`, an emptied node exited if its `--join` named a replacement and another lost node

**Found by** a model tester of fixes. [Incarnations](L5-recover-on-a-copy.md#fix-incarnations) caused it, so no release has it.

**Symptom.** The survivor had moved, one lost node was replaced, and three others returned together. One or two of them set their data aside,
and then exited with "--join names both a cluster and a copy of it".

**Cause.** An empty node recognized a lost node only in comparison with a survivor. The lost node's metadata lacks a replacement.

**Fix.** It waits for any node that a member lists as lost. It still exits if that node may be the original of a [recovered copy](L66-recovered-copy-retires-original.md).

**Test.** `TestEmptyNodeWaitsForALostNodeOnlyIfTheRecoveredClusterSeeksIt`.

**Cost.** None.
