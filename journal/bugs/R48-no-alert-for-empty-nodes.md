# R48: no alert fired when every node that answered was empty

**Found by** a model tester of the operator's tools.

**How it showed.** Three nodes restarted without their volumes. Every request failed, and Prometheus showed no alert after 70 s.

**Cause.** Such a node is `up`, and exports none of the series that the rules for shards need.

**Fix.** `LagboundClusterDown` also fires if nodes answer, and none of them knows a cluster.

**Test.** A case in `deploy/alerts_test.yml` fails without the rule.

**Cost.** The alert also fires for nodes that wait over 30 s for `init`.
