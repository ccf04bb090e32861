# H452: the machine of a replaced node took its name back

**Found by** a model tester.

**How it showed.** The former n3 booted, set its data aside, and asked to join every 2 s. It was admitted during a restart of its replacement, which then set its own data aside.

**Cause.** A name went to any empty node once its holder had missed four probes.

**Fix.** [A node replaces only itself](../unattended-identity-changes.md), and otherwise waits for `reset`. That also covers the old directory of a node that has moved, a decommissioned node with
damaged data, and a former machine that advertises the replacement's DNS name.

**Tests.** `TestMachineOfAReplacedNodeWaitsForAReset` and `TestNodeThatSetsItsDataAsideReplacesOnlyItself`.

**What remains.** A former machine whose whole data directory is empty equals a replacement that an operator has started, and is admitted as one.
