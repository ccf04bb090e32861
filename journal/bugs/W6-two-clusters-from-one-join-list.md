# W6: nodes with one `--join` list formed two clusters

**Found by** a model tester of the known issues.

**How it showed.** Three of six nodes were initialized and then paused. A repeated `init` made a second cluster of the other three, and
two creates of one id both succeeded.

**Cause.** `init` needed only `--expect-nodes` nodes, however many addresses of `--join` were silent.

**Fix.** `init` also needs answers from more than half of the resolved `--join` addresses, or from half of them with the lowest. Two such sets
always share a node, which is either in the first cluster or votes on both attempts. `--expect-nodes` does not lift this, because
a deployment script repeats its flags. Nodes whose lists differ, or resolve differently, can still form separate clusters.

**Test.** `TestOneJoinListFormsOneCluster` failed before the fix.

**Cost.** `init` waits while most of `--join` is down, and names the missing addresses.
