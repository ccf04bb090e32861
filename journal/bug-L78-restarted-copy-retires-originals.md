# L78: a restarted recovered copy retires the originals, although its own original ran after the copy

**Found by** a model tester of the operator's tools.

**How it showed.** n0 was stopped, copied and started again, and then all three nodes were killed. The copy was recovered with n1 and n2 in its `--join`, and stopped.
n1 and n2 started and acknowledged a write. When the copy restarted, they moved their data to `retired-*`, in 2 of 3 runs, and in 0 of 3 if the copy kept running.
So running the original after the copy is no workaround for [L75](bug-L75-recovered-copy-invites-originals.md).

A node that was down while the original ran was retired even by a copy that never restarted, in 3 of 3 runs. The checked record survived those runs.

**Cause.** The copy had stopped between `recover` and its first election, so it restarted in the originals' incarnation. Only a contact between incarnations checks stamps.
Its discovery told n1 its address, and n1 read its ban in the next Raft handshake. In a failing run that happened 35 ms after the start, and the incarnation began after 172 ms.

**Fix.** A recovered node at a new address and the nodes that it has given up exchange only inspections until it has begun its incarnation, or met a member that kept its address.
Both sides check this. For a copy, the ban of an unfinished recovery counts too.

**Test.** `TestOriginalsIgnoreARecoveredCopyBeforeItsIncarnation` holds a copy in that state, and failed before the fix. The script failed in 3 of 4 runs before it, and in 0 of 7 after it.

**Cost.** Lost nodes learn of a moved survivor only after its first election, which one that was copied between a recovery and its repair does not reach by itself. It was not timed.

The node that was down while the original ran has no later stamp, and the recovery had called it. That is the remainder of L75.
