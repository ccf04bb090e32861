# H1106: the drop of a text field let the new text index pass a full node that was down

**Found by** a model tester.

**How it showed.** A full node had suspended the rebuild after an upgrade. While it was down, one of two text fields was dropped, and the cluster switched to the new analyzer.
After its return the node could not build the only text index, and `verify` was `UNAVAILABLE`.

**Cause.** The drop plans another replacement with a new ID, and the guard of [H981](H981-restored-language-change-passes-a-down-node.md) kept the old one. A new weight, field or language did the same.

**Fix.** Every change of the schema passes the guard on to a replacement that supersedes a guarded one.

**Cost.** Such a change now waits for the nodes that are down, as the build that it supersedes did.

**Test.** `TestReplacementInheritsTheGuardOfTheOneThatItSupersedes`.
