# L31: after `recover`, nodes that the survivor did not know kept serving

**Found by** a model tester of the operator's tools.

**How it showed.** Two nodes joined while the survivor was down, so `recover` could not name them. They returned, formed majorities of
their shards, and acknowledged 65 writes that the recovered cluster never had.

**Cause.** A node ignored a newer state that neither listed nor retired it.

**Fix.** If such a state follows a recovery that the node has not seen, the node sets its data aside. It keeps the directory, because
its ID was never replaced. Like any lost node, it learns this only once it reaches a survivor. A state of a later incarnation
does not count, because a recovered copy of a cluster lacks the nodes that have joined the original.

**Test.** `TestNodeThatRecoveredMetadataLacksIsRetired` failed before the fix.

**Cost.** None measured.
