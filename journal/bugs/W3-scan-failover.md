# W3: a scan that resumed at another replica missed records

**Found by** a model tester of suspected faults.

**How it showed.** An exact search needed more than 32,768 candidates from a node, which was paused after it had sent them.
4 of 11 answers lacked 3 to 16 of the 100 nearest records, although no record changed.

**Cause.** The scan resumed after its last lower bound, also when a hedge or a failover sent it to another replica. Each node computes
lower bounds from its own codes, so a row could be after that position on the first node and before it on the second.

**Fix.** That of [W2](W2-resumed-scan.md): a scan is divided by key hash, and always starts at the beginning of its ranges. Any replica can serve it.

**Test.** `TestLongScanFailsOverToAReplicaWithOtherLowerBounds` fails on 0.4.0.

**Cost.** That of W2.
