# The checks before release 0.7.0

## Histories on separate machines

The Raft log now divides large writes into frames, and the rules for a start after a reboot have changed. Processes of one machine cannot lose unsynced writes.
Does a recorded history keep every promise through real power losses, a partition and a slow machine?

`TestExternalCluster` ran with seed 701 against six nodes of 0619656c, on AMD EPYC VMs of 3 vCPUs. In three minutes, all machines lost power four times, and one machine twice.
There was also a partition, a pause, and a machine with 60 disk operations a second and 80 ms of delay. The test split two shards, and decommissioned two nodes.

**It passed,** with 215,592 acknowledged writes, 44,910 key reads, 46,338 answered queries and 258 backups. No shard was without writes for more than 3.7 s, and no node logged an error.

## The last independent check

A model tester who wrote none of the code recorded 22 histories, with 1,268,278 write operations, on 3, 5 and 15 node processes. Six ran on the release's code, and the others lacked only the fix of R1250.
The faults were kills, pauses, partitions, power losses of a node, a zone and all nodes, empty, old, full and frozen disks, and slow nodes. They ran beside splits, decommissions, schema changes and an upgrade.

**There was no loss and no wrong answer.** The checker found all of 65 planted corruptions. Its one alarm was a feed cursor that expired after all three disks had been full, which the manual allows.

| rule, on 15 nodes of a busy machine | result |
|---|---|
| An outage costs only its share. | No request to a healthy shard failed. The p99 of puts was 1 to 2.7 times the baseline, and once 6 times, so the bound of 2 is not shown. Beside paused nodes, `allow_partial` kept a p99 of 238 to 515 ms in four of six trials, for an unknown cause. |
| A slow machine is no worse than a dead one. | It holds after 4 s for stalls of 100 ms to 2 s, a slow disk and a slow link. It fails for [stalls of 20 ms](bugs/R1230-short-stalls-keep-leaderships.md). A trial with stalls of 5 s was inconclusive. |
| The loss of a zone stops no shard. | No shard had a gap of over 4 s, also during moves and splits. |
| The cluster serves again after a power loss. | It did within about 3 s in two trials with a slow node, and never advised `resume`. |

Once, a shard had no leader for 7 s after three faults within 1.1 s, until its third node returned. The vote floor probably explains that.
The check did not cover the Python client, TLS, the expiry, clock jumps, typos or suggestions.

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
Another tester repeated the upgrade and rollback on ef08f18f, with ordinary nodes and with full memory, and opened the data and a backup of each of the four releases. All ten runs passed. Full disks were not repeated.
With a heavily inflected corpus, a 128 MiB node held about 5,750 records with the new text index, against 12,500 in 0.6.0.

## The known bugs' scripts

Of the 103 scripts for the bugs of 0.6.0, 95 passed on 1af269d7, and H368 on f9b0d1f8. L524, H445 and H446 show their known issues. Three need nodes of 0.5.0, and pass with those of 0.6.0 instead.
H470 failed beside four other scripts on three cores, and passed alone.

## What the release costs against 0.6.0

d40c564e and e579a986 ran [the main job](cost-of-fixes-after-0.6.0.md) on three nodes, in three alternating pairs on 32 idle AMD EPYC cores. All twelve runs counted. Cells are the median CPU time in µs, and its range.

| | 64 dimensions, 0.6.0 | 0.7.0 | 768 dimensions, 0.6.0 | 0.7.0 |
|---|---|---|---|---|
| loaded listing | 192 (186-209) | 190 (190-219) | 363 (348-371) | 346 (333-373) |
| change | 259 (249-259) | 251 (245-279) | 355 (344-416) | 350 (348-350) |
| search of the mix | 763 (762-766) | 721 (708-737) | 960 (929-1,047) | 911 (898-969) |
| sorted query | 667 (663-674) | 621 (597-630) | 647 (636-712) | 589 (571-628) |

A change takes 0.97 to 0.99 times the CPU time, and a search 0.94 to 0.95 times. These costs lie outside that job:

| kind | cost |
|---|---|
| speed | [Large clusters](cost-of-speed-after-0.6.0.md) took 15% to 20% more CPU time for their lower latency, and saturated ones up to 27% more in the first seconds of a load. [Writes that yield to reads](bugs/R889-write-burst-gets-reads-refused.md) lose about 30% of a saturating burst. [The last run on 60 machines](where-the-time-goes.md#run-3-before-the-release-7b463c64) was much worse than the one before it, and the release has not run at that size. |
| capacity | Text counts about a tenth more, and an English text index is [26% to 29% larger](cost-of-fixes-after-0.6.0.md#costs-outside-the-main-job). A node below about 240 MiB with over 512 replicas holds less (R111). |
| availability | A reboot of at least half of a shard's voters waits for absent members that may have every key, and for any absent member until an upgrade is finalized. Counts with a text wait after the drop of a text field (R1008). A later witness stops nodes that were resumed without a voter. |

## Tests that failed by chance

Two full runs of CI on a busy machine failed these tests once each.

| test | cause | change |
|---|---|---|
| `TestSlowMachineIsNoWorseThanAStoppedOne` | H1220 | The product is fixed. |
| `TestTermStatisticsWithoutSpaceStopNoDelete` | A background write still added reserve files while the test removed its directory. | The removal is repeated. |
| `TestReadsOfAStalledShardWaitInTheClient` | It has more calls than the retry budget, so a refusal at the endpoint's limit was final. | It has a larger budget. |
| `TestBarrierAsksAgainAfterAMembershipChange` | By reading, a late response to the first request answered the second, which is valid. That was not reproduced. | Only the leader responds, and the test waits for the end of its stream. |

No second reader has checked the last three changes.
