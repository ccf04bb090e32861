# H4: an idle cluster moved replicas without end

**Found by** a model tester of known issues.

**How it showed.** With distinct 250-byte keywords and shards that did not divide evenly, one or two replicas moved each second.

**Cause.** Balancing weighed a node by its reported capacity, which falls with its keywords. Whoever held a shard looked smaller.

**What failed.** The margin of a fifth in e52fe84 was too small, and did not apply to copysets. It is deleted.

**Fix.** `Node.Weight` is the index memory that follows from `--memory-limit`. It is in the metadata, for nodes of any release and for those that are down, and no move changes it.
The capacity decides only what fits.

**Test.** `TestBalancingEndsIfRecordsLowerTheCapacity`, which replaces the test of the margin: it has three layouts, and the capacity falls by up to half instead of 15%.

**Cost.** Nodes of different sizes get shares in proportion to bytes, although a record takes about 65 bytes more on a node with room for over 2,000,000.
An upgrade can therefore rebalance such a cluster once. A metadata leader of an earlier release still balances by capacity.
