# H540: a node that missed the drop and the second add of an index did not become ready

**Found by** a model tester.

**Symptom.** The field had received more keywords than the node could hold while it was down. The node reported a full index, instead of suspending that field.

**Cause.** Only a running backfill could be suspended. The node saw no change of the field, and so ran none. If it had seen the drop, its backfill ended before the missed writes arrived.

**Fix.** A complete field is *provisional* until the node has caught up, if its backfill ended before that, or if it was ever added again. The schema counts such adds, because the checkpoint may precede both changes.
A lack of memory turns the provisional fields into a suspended backfill. A checkpoint saves the first kind as pending, so a restart does not forget it.

**Tests.** `TestMissedAddStaysSuspendableUntilTheNodeHasCaughtUp`.

**Cost.** The metadata has `add_counts`, which [0.6.0 does not keep](H1042-index-added-again-before-finalization.md). A node that restarts twice before it has caught up may repeat a backfill.
