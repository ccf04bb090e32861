# R4: no critical alert fired when all of a shard's replicas were down

**Found by** a model tester of operations.

**How it showed.** Three of six nodes failed, and took half of the shards with them. After 60 s only the warning `LagboundNodeDown` was pending.

**Cause.** Only a node with a replica exports that shard's series, so the rule's input vanished with the last replica.

**Fix.** Every node exports `lagbound_shards`, and a second rule fires `LagboundShardWithoutLeader` while fewer shards have a series.
A series for each shard on each node would name the shard, but makes 200,000 series on 200 nodes.

**Test.** The last case of `deploy/alerts_test.yml` fails without the rule. `TestMetricsFollowTheNode` checks the metric.

**Cost.** Operators must load the new rules. This alert has no `shard` label.
