# H470: with slow syncs on a majority, the Go client's hedges caused an overload

**Found by** a model tester.

**How it showed.** The syncs of two of three nodes took 200 ms. Of 60 batches of 50 puts a second, 59 to 65% failed. Without retries and hedges, none did.

**Cause.** Every write took longer than 750 ms, so each was hedged. The second node forwarded the copy to the same leader, which logged it again.
A hedge that won also marked the leader as down, so later writes took the longer way too.
And a leader had only three entries in flight, so a command waited for most of a commit before its own. It held its share of the admission window meanwhile.

**Fix.** An endpoint remembers the slowest write that it has lately acknowledged. A write is hedged only after twice that time, or once the endpoint answers no probe. Where writes are fast, the delay is still 750 ms.

With only that, one run of four still failed a third of its batches, with `index_lag`. So a leader whose latest commit was slow now adds an entry every 50 ms, up to 16.
It does not after a fast or failed commit, because each entry of a leader that has lost its majority has an unknown outcome, whereas a queued command can be sent elsewhere.

Not hedging while the endpoint acknowledges any write was rejected: a node that cannot reach one shard still acknowledges those of the others.

**Cost.** After a slow write, a node that answers probes but cannot commit keeps a write for longer than 750 ms. It gives the write up by itself after 3 to 5 s.

**What remains.** Uncommitted writes count toward the admission window, since they may all commit at once. So slow syncs still lower a shard's capacity, to about the window divided by the time from admission to the index.
On four shared cores, with `strace` delaying the syncs, 90 batches a second had 0 and 14% refused, and 39% without the further entries. With a delay of 1 ms, none was.

**Tests.** `TestWriteIsNotHedgedWhereAllWritesAreSlow`, `TestSilentEndpointIsHedgedAfterSlowWrites` and `TestFurtherEntriesFollowOnlyWhileCommitsAreSlow`.
In three runs of the script no batch failed, and the median was 660 to 690 ms. On 12 idle cores none failed at 90 a second, with medians of 820 and 930 ms, and 1,160 without the further entries.
