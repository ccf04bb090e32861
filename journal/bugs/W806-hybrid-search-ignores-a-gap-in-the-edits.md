# W806: a hybrid search missed a record that was edited twice among many edits

**Found by** the author of the fix of [W400](W400-hybrid-search-drops-an-edited-record.md).

**How it showed.** A record matched only the text during the vector scan, and was only near during both text scans. With over 8,192 other edits during the vector scan, nothing proposed it.
It was shown on an index with scripted edits, and not on a running node.

**Cause.** The list of edits was then incomplete and empty, and the node took it for no edits. An invalidation of the edit log had the same effect.

**Fix.** The list holds all 32,768 edits of the log, which the node checks 8,192 at a time. If the log has lost some, the node repeats the vector scan, and after three scans it refuses the call.

**Test.** `TestHybridScanProposesARowThatIsEditedTwice`.

**Cost.** A hybrid search gets `OVERLOADED` if each of its vector scans outlasts 32,768 edits, which is 5 s at a node's share of the target's rate (computed). Other searches do no further work.
