# Model review of faults and upgrades before 0.4.0

A model that wrote none of the code checked the [list of promises](independent-check.md#promises-and-their-checks) against recorded histories.
It then wrote the fixes below, which no other model has reviewed. It added these promises to the list:

| promise | check |
|---|---|
| An upsert creates an absent record, and otherwise keeps what it does not name | History, in every run |
| P1 to P5 hold while embeddings are blobs, and checkpoints are incremental | `-dimensions 768`, also with power loss |
| The cluster serves throughout a rolling upgrade, and mixed releases apply the same entries | `TestSeededUpgradeSchedules`, `TestUpgradedShardMovesToAnOutdatedNode` |
| A node that 0.3.0 filled opens and serves within its memory limit | [One run](#a-cluster-that-030-filled) |
| A restored copy of one replica loses no write; `recover` resumes after a crash | `TestEveryFault`, the `TestRecovery` tests |

Not checked here: a recognized copy in a failed majority, which `test/operations` covers, and recall, lag and costs at full size.

## What failed

**A hung disk broke P4.** In seeds 50091 and 50062, a follower whose syncs hung for about 6 s reached 318 and 262 of 192 MiB. Two local runs of 50091 gave 513 and 614.
The follower holds its response to each repeated append until its sync. Raft copies the append's `From` pointer into the response, and that
pointer shared an allocation with the message, which kept the entries alive. The decoder of 0.3.0 is the same.

| change | peak RSS in MiB, seed 50091 | 24 shards, 128 MiB, hung for 70 s |
|---|---|---|
| The message has its own allocation | 78 | 115 |
| Also, a response that equals the last held one is dropped | | 75 |

**A rolling upgrade stopped a 0.3.0 node** (seeds 52004 and 52103). A shard whose members were all upgraded wrote entries of version 3. A replica then
moved to an outdated node, which exited at the first entry after its snapshot. Version 3 now needs every node of the cluster.
Restricting placement was rejected without a trial, because the metadata leader may run 0.3.0. A 0.3.0 node that joins an upgraded cluster is
not refused. It lowers the version again, which is safe only if the leaders learn that before its first snapshot. That case was not tested.

**An idle node refused writes indefinitely.** On 192 MiB nodes, the second batch of 1,000 x 768 got `OVERLOADED` for the test's 45 s, also in 0.3.0. Three idle shards kept 20 MB of their
last store batches, so the governor withheld the request memory that would have replaced them. The first guess, that a request blocked itself, was wrong.
Clearing only large batches fixed three shards, but 24 shards still kept 21 MB. A shard now returns all its buffers to a pool at each commit. The effect on throughput was not measured.

**The tests were wrong or slow.**

- One planted bug no longer compiled. `TestPlantedBugsApply` checks only that the patches apply.
- Five seeds failed with `address already in use`: a restarted node's port was taken, probably as an ephemeral port.
  They passed in a network namespace with the default range, where no later run had that error.
- Two external runs hit a test timeout of 12 minutes inside the checker, and so showed nothing. Feeds are now drained without pauses, and queries are checked in parallel.
- The first versions of two regression tests passed without their fixes, and were replaced.

## Runs

The local tests ran on AMD EPYC VMs with 4 or 8 cores. Each seed ran once.

| commit | test | seeds | result |
|---|---|---|---|
| c24d728 | `TestSeededSchedules` | 50001 to 50200 | 2 hung disks, 2 taken ports |
| c24d728 | The rest of the long set | 51001 to 51020 | 3 taken ports, 1 planted bug not built |
| ed4cfad | Upgrades | 52101 to 52108 | 1 stopped node |
| ed4cfad | Several tests at 768 dimensions | | stopped after many refused their initial records |
| 3593b5d | Those 7 seeds, and `TestSeededSchedules` | 50201 to 50260 | passed |
| 3593b5d | Upgrades | 52001 to 52024, 52101 to 52124 | passed |
| a994b17 | 768 dimensions: `TestEveryFault`, `TestSeededSchedules` | 53101 to 53120 | passed |
| a994b17 | 768 dimensions: feature and cleaning schedules | 53001 to 53008 | passed |
| 8d71c2e, with all fixes | `TestSeededSchedules` | 54201 to 54240 | passed |
| 8d71c2e | 768 dimensions: `TestEveryFault`, `TestSeededSchedules` | 54101 to 54116 | passed |
| 8d71c2e | Upgrades | 54001 to 54012 | passed |
| 8d71c2e | The other five seeded tests, and the planted bugs | 54301 to 54306 | passed, and detected all 7 |

`TestExternalCluster` ran three clusters at once on six 4-core VMs: at 64 dimensions, at 768, and at 768 in the build of `TestSeededCleaningSchedules`.
Each run of 125 s had 4 power losses of all nodes, one of them at 100 IOPS, 2 of one node, 3 partitions, 2 pauses, an emptied directory, a join and 2 decommissions.

| commit | seeds | acknowledged writes | result |
|---|---|---|---|
| c24d728, for 210 s with more faults | 81 to 83 | 401,293 | 81 passed, and the others hit the test timeout |
| a994b17 | 81 to 83 | 242,826 | passed |
| 8d71c2e | 84 to 86 | 234,143 | passed, and no node logged an error |

## A cluster that 0.3.0 filled

Three 512 MiB nodes on a shared 32-core VM, with their data in tmpfs, held 1,506,487 x 64 when 0.3.0 refused creates. They were upgraded to c24d728 in turn,
under about 4,400 edits and 140 searches and queries a second. This run checked error codes and `verify`, not a history.

| step | result |
|---|---|
| Upgrade | Each node was ready after 2.3 s. No query failed, and 0.2% of the edits got `OVERLOADED`. Peak RSS was 466 MiB, with `verify`. |
| SIGKILL of all nodes | The first node was ready after 1.8 s. A create got `CAPACITY_EXCEEDED`, since the capacity is now 1,350,340. |
| A purge of 343,470 records | 6% of the edits got `OVERLOADED`. The cells were built, and a create succeeded, without a restart. `verify` was consistent. |
