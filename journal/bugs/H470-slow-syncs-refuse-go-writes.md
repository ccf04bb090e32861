# H470: with slow syncs on a majority, the Go client's hedges caused an overload

**Found by** a model tester.

**How it showed.** The syncs of two of three nodes took 200 ms. Of 60 batches of 50 puts a second, 59 to 65% failed. Without retries and hedges, none did.

**Cause.** Every write took longer than 750 ms, so each was hedged. The second node forwarded the copy to the same leader, which logged it again.
A hedge that won also marked the leader as down, so later writes took the longer way too.

**Fix.** An endpoint remembers the slowest write that it has lately acknowledged. A write is hedged only after twice that time, or once the endpoint answers no probe. Where writes are fast, the delay is still 750 ms.

Not hedging while the endpoint acknowledges any write was rejected: a node that cannot reach one shard still acknowledges those of the others.

**Cost.** After a slow write, a node that answers probes but cannot commit keeps a write for longer than 750 ms. It gives the write up by itself after 3 to 5 s.

**Tests.** `TestWriteIsNotHedgedWhereAllWritesAreSlow` and `TestSilentEndpointIsHedgedAfterSlowWrites`. In the script no batch failed at 60 or 90 a second, with medians of 0.8 and 1.4 s.
