# L26: after an interrupted `recover`, returning nodes deleted the last copies of lost writes

**Found by** a model tester who followed up leads.

**How it showed.** `recover` was killed once its shards continued. A lost node returned, joined empty and deleted its `retired-*/store`.
The repeated command was then refused.

**Cause.** The metadata learned of the lost nodes only in the last step. Until then, a returning one was an ordinary replacement.

**Fix.** A recovery adds them to `lost_nodes` before it changes a shard. Metadata without a majority takes no update before its own recovery,
which records them too. A member in `lost_nodes` marks an unfinished recovery: `status` warns of it, and no empty node takes its name
until the command is repeated. Nodes of 0.4.0 already keep the data of every ID in that list.

**Test.** `TestLostNodesKeepTheirDataAfterAnInterruptedRecovery` failed before the fix.

**Cost.** One more metadata update. After an interruption, redundancy returns only once `recover` is repeated.
