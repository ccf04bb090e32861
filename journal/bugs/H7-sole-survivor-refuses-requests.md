# H7: the sole survivor of a recovery refused every request

**Found by** a model tester of membership.

**Symptom.** After `recover` left one node, one slow query made it answer "this node has heard from no other node" to everything, while it was ready.

**Cause.** The isolation guard exempted only clusters with `--replicas 1`. A survivor has no peers, so no frame ever ended its isolation.

**Fix.** A node that is the only voter of a shard is not isolated, because it serves that shard without a peer.

**Test.** `TestSoleVoterIsNeverIsolated`.

**Cost.** If such a node is cut off, its requests for other shards wait for their timeouts instead of failing after 0.6 s.
