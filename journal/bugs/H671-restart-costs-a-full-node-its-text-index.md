# H671: a restart cost a full node its text index

**Found by** a model tester, in the automatic [rebuild after an upgrade](../words-in-the-text-index.md#the-upgrade). No release had it.

**How it showed.** Two nodes of 384 MiB had finished the rebuild, and one of 128 MiB at 66% of its capacity kept the old index, as documented. After a restart of 5 s, that node had no text index and could not build one.
`verify` was `UNAVAILABLE` until it got more memory.

**Cause.** A new index is complete once a majority of each shard and every node that answers has it. The restart removed the only report that objected, and the node then had to release its old index.

**Fix.** A replacement that only upgrades the analyzer needs the report of every node with replicas. Nobody has asked for that index, so it can wait. While it waits for a node, other indexes may be added.

**Test.** `TestOnlyAnUpgradedOrSuspendedTextIndexWaitsForASilentNode`. The same three nodes then kept their index, accepted another while one was down, and switched once the small node had more memory.

**Cost.** While a node with replicas is down, the others hold both indexes, and the old rules apply.
