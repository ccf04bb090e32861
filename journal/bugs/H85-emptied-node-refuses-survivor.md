# H85: emptied lost nodes refused the invitation of a moved survivor, and never joined

**Found by** a model developer, who tested the fix of [L59](L59-lost-nodes-serve-after-move.md). 0.4.0 does not have it.

**Symptom.** n0 was recovered at a new address, with the lost nodes in its `--join`. They returned with their unchanged `--join`, set their data aside, and stayed unready.

**Cause.** An emptied node accepted an invitation only from a cluster that recorded its address. The survivor's new incarnation had cleared it.

**Fix.** A node with retired data of that cluster also accepts it if its name is that of a lost node without a replacement.

**Test.** The case "of the survivor, which their --join omits" of `TestLostNodesSetTheirDataAsideAcrossAMove` failed before the fix.

**Cost.** None.
