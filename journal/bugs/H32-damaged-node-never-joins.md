# H32: a damaged node whose seed was decommissioned was never repaired

**Found by** a model tester of the fixes to the identity of clusters.

**How it showed.** Four nodes had joined through one, which was later decommissioned. Another set its damaged data aside and never joined again.
Release 0.4.0 repaired it.

**Cause.** The fix of [K49](K49-invitation-at-a-reused-address.md) ignored the invitation of the node's own cluster, because `--join` named a silent address.

**Fix.** An empty node accepts an invitation from the cluster that knows the node ID in its newest `retired-*` directory.

**Test.** `TestDamagedNodeIsRepairedAfterItsSeedWasRemoved` failed before the fix.

**Cost.** None. A node on a new disk has no such evidence, and still needs a `--join` that names its cluster.
