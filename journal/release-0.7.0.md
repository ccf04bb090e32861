# The checks before release 0.7.0

## Histories on separate machines

The Raft log now divides large writes into frames, and the rules for a start after a reboot have changed. Processes of one machine cannot lose unsynced writes.
Does a recorded history keep every promise through real power losses, a partition and a slow machine?

`TestExternalCluster` ran with seed 701 against six nodes of 0619656c, on AMD EPYC VMs of 3 vCPUs. In three minutes, all machines lost power four times, and one machine twice.
There was also a partition, a pause, and a machine with 60 disk operations a second and 80 ms of delay. The test split two shards, and decommissioned two nodes.

**It passed,** with 215,592 acknowledged writes, 44,910 key reads, 46,338 answered queries and 258 backups. No shard was without writes for more than 3.7 s, and no node logged an error.

## The long tier

The whole tier ran once on 7b463c64, with its default seeds, on a machine with a load average above 100. It took 76 minutes, and four tests failed.

| test | cause |
|---|---|
| `TestPurgeFreesSpaceAfterRootHasUsedAPartOfItsShare` | [H1020](bugs/H1020-replay-prevents-the-refill-of-roots-share.md), which is fixed |
| `TestFloodOfAnyRequestStaysWithinTheMemoryLimit`, for five administrative methods | B1080, which is fixed. Later floods of other methods showed B1083, which is open. |
| `TestIndexComesFromTheOtherSurvivorIfTheSenderFails/paused` | The test took a learner for a voter, and so stopped a majority. |
| `TestMatrix`, in 30 small cases | AVX-512 changes a plan, as in 0.6.0. The matrix now uses the costs of AVX2. |

The tier was not run whole again on the release's commit.

## Upgrades and old data

A model tester compared every record, delete marker and change with a model on 7b463c64, once for each combination. None lost a record.

- An upgrade from 0.6.0, its rollback, a second upgrade and the finalization ran under load, on 3 to 6 nodes, beside faults, splits, jobs and schema changes. They also ran on nodes whose memory or disk 0.6.0 had filled.
- The data and the backups of 0.3.0, 0.4.0, 0.5.0 and 0.6.0 opened whole, also from full nodes.
- Three full nodes of 2 GiB ran updates, purges, a rebuild, a repair and a restore, at a peak of 1,953 MiB.

That found [H1140](bugs/H1140-old-backup-command-loses-text-index.md) and [R1141](bugs/R1141-restore-omits-refused-text-settings.md).
