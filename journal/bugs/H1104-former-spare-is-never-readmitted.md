# H1104: a former spare that was too slow left its zone without repairs

**Found by** a model tester. It is a remainder of H967, and in no release.

**Symptom.** A spare had taken over, and was later replaced as too slow. The decommission of its successor then gave another zone a majority of every shard, and after that successor's loss no repair began.

**Cause.** A spare keeps its flag after a takeover. Without replicas it therefore looked idle, and its zone absent.

**Fix.** A node that is marked as too slow belongs to the layout.

That fixed only the decommission, as a second model developer found while [reviewing its test](../review-of-tests-for-0.7.0.md). After the successor's loss, the blocked repair cleared the mark,
so the node was an idle spare again, and the repair gave another zone a majority. A former spare that is readmitted now joins the copyset of the blocked shard.

**Test.** `TestFormerSpareThatIsTooSlowReplacesItsSuccessor` fails without either change. With the first alone, the tester's script failed on node processes if it killed the successor. With both, each form of the script passes.
