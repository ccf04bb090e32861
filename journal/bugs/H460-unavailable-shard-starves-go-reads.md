# H460: one unavailable shard made the Go client refuse reads of the others

A model tester found it. Two nodes of one copyset of nine were killed. A client sent 400 key reads a second to their shards and 800 to the others, and 37% of those 800 failed
with `has 256 reads of this client in progress`. After a power loss on 30 machines, half of all key reads failed so, while a tenth of the shards was unavailable.

A node held each affected read for 3 s, and the client hedged and retried it. All reads shared the 256 slots of an endpoint.

The fix has three parts:

- Nodes [answer at once](H461-unavailable-shard-starves-node.md) for a known outage, with a `retry_after` of 500 ms.
- Hedges, and retries after `UNAVAILABLE`, take at most half of an endpoint's slots.
- After 64 unanswered attempts, the `Get` calls of a shard wait in the client, as its writes do. The queries that need all shards have one such gate.

The first two parts passed the script four times and failed it once, with 823 of 12,000 reads. The likely cause is the start of an outage: a survivor holds each read until its barrier
times out, and the probe takes as long again, so first attempts alone fill the slots. The gate covers those seconds.

A `Read` of several ids has no gate. It still has the other two parts.

`TestReadsOfAStalledShardWaitInTheClient`, `TestRepeatedReadsLeaveSlotsToFirstAttempts` and `TestFewRequestsWaitForAnUnavailableShard` show it.
