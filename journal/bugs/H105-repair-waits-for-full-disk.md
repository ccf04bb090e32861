# H105: one full disk made the repair of healthy shards wait for ever

**Found by** a model tester of the fix of [H88](H88-repair-makes-every-node-unready.md), which caused it.

**How it showed.** One of five nodes had no free byte, and another was lost. Shards with two healthy voters still had two copies
after 45 s, at `--replace-after 10s`, in three of four runs. Release 0.4.0 repaired them, in one run.

**Cause.** Two nodes were the destinations of repairs that could not commit without the full voter, so they never became ready.
The planner expected them to, and sent nothing to the last ready node.

**Fix.** The planner does not wait for a voter with a full disk, or for a replica of a shard whose majority needs one. Three runs then repaired those shards.
Reports may miss other causes, so it also waits for no node that has been unready for 15 minutes. That limit was tested only in the planner.

**What failed.** The first version excluded only full voters that did not serve. One that has missed no write still serves, but appends nothing.

**Tests.** `TestRepairDoesNotWaitForAVoterWithAFullDisk` and `TestRepairStopsWaitingForNodesThatStayUnready` fail without the fix.

**Cost.** If every other survivor indexes for more than 15 minutes, the last ready node gets its replicas too, and no node is ready until one has finished.

**Superseded** by the fix of [R113](R113-repair-waits-for-another-repair.md), which removed this wait and its tests.
