# L78: a restarted recovered copy retires the originals, although its own original ran after the copy

**Found by** a model tester of the operator's tools.

**How it showed.** n0 was stopped, copied and started again, and then all three nodes were killed. The copy was recovered with n1 and n2 in its `--join`, and stopped.
n1 and n2 started and acknowledged a write. When the copy restarted, they moved their data to `retired-*`, in 2 of 3 runs, and in 0 of 3 if the copy kept running.
So running the original after the copy was no workaround for [L75](L75-recovered-copy-invites-originals.md).

A node that was down while the original ran was retired even by a copy that never restarted, in 3 of 3 runs. The checked record survived those runs.

**Cause.** The copy had stopped between `recover` and its first election, so it restarted in the originals' incarnation. Only a contact between incarnations checked stamps.
Its discovery told n1 its address, and n1 read its ban in the next Raft handshake. In a failing run that happened 35 ms after the start, and the incarnation began after 172 ms.

**First attempt.** Commit fb080b87 allowed only inspections until the incarnation had begun. That caused [W66](W66-lost-nodes-ignore-leaderless-moved-survivor.md), and was undone.

**Fix.** The stamp is checked within one incarnation too, before either side tells the other its address. A survivor at a new address fetches the stamp that a node which it has given up has witnessed,
and such a node asks whether the survivor's log has it. If it has, the ban applies as before. The anonymous stream for that stamp does not count for the check of [L75](L75-recovered-copy-invites-originals.md).

**Test.** `TestOriginalsIgnoreARecoveredCopyBeforeItsIncarnation` holds a copy in that state, and failed before the fix. The script passed 7 of 7 runs after it.

**Cost.** One more call in such a contact, which was not timed. Lost nodes take a survivor on an outdated disk at a new address for a copy before its incarnation, as they did after it.

A node that was down while the original ran has no later stamp. Before the incarnation, only the stamp of the contacted survivor is checked, so by reasoning,
one of several copies whose own original has not run still retires the originals. Both are part of L75.
