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

**A later attempt.** d5efe4a9 exempted the uncommitted writes from up to half of each window while syncs were slow. Three nodes on 4 cores of an AMD EPYC were offered 24,000 changes a second of `churn`,
with 200 ms more for each sync of two, in three alternating runs:

| | without | with |
|---|---|---|
| accepted changes/s | 15,751, 10,499, 10,587 | 13,644, 9,841, 17,356 |
| highest lag | 1.3, 1.5, 1.1 s | 2.4, 4.4, 2.7 s |

It gained nothing that these runs can tell from noise, and spent most of the lag bound's slack, so it was removed. Those nodes had 4 GiB.
With 512 MiB both builds accepted 6,000 a second, and the window was under half full in the one that logged it. The limit there is probably the memory for requests in progress, which also grows with their latency.
