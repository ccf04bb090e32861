# Model test of release 0.6.0

A model that wrote none of the mechanisms recorded clients' requests on node processes under faults, and checked them against models of the documents.
It used 10 cores of a 32-core AMD EPYC VM at load averages of 50 to 360, so it judged answers and not speed. The disks were tmpfs, or ext4 on loop devices for power losses.
It extended the two drivers of the [previous test](review-blobs-shipping-and-codes.md), which are not in the repository.

**It found no lost write, and no stale, resurrected or damaged record.** Its own changes are one fix and three tests, which no other model has reviewed.

**It missed two faults that others found.** `TestSeededTextSchedules` found the first. From the search per filter boost until 62752dd7, a boosted vector search with `group_by` omitted groups if a boost named the group's field.
One driver sent groups and the other boosts, and neither sent both. The second now does. It reports 15 omissions in 40 s on d70a24f9, and none after the fix.
Until a4e6b7eb, a vector search with a `$text` filter could panic or omit matches among records with equal embeddings. Only 3% of the driver's embeddings were shared.
With 70%, two of three nodes of dd518a21 panicked. Two such runs after the fix, with 6,839 searches, were right.

## Findings

| finding | state |
|---|---|
| If the output of `--s3-credentials-command` was not pure JSON, such as after a warning line, the error quoted the secret key and the token. | Fixed. `TestMalformedCredentialsAreNotInTheError` |
| Beside nodes at 90% of their capacity, a spare waited 15 to 33 s for its last replica in 3 of 3 replacements, and so rebuilt its index instead of copying it. | Partly fixed: a successor may fill to 98%. At 128 MiB with three embeddings, an empty node reports 17% less capacity than its converted peers, so it still rebuilds. Above 98% the repair waits, and `status` says so. |
| With text, `record_capacity` is 1,062 at one record, 84,000 at 100 and 440,000 at 8,000, on a node of 256 MiB. | Not changed. A bulk load that followed got only `OVERLOADED`, and no shard split. |
| While a shard's disks are full, a retry of an applied write gets `CAPACITY_EXCEEDED` instead of its saved result. | As documented: an unknown outcome stays unknown until a retry succeeds. |

## Promises and their checks

The first part ran on builds from 0e06b183 to 9b490f6c: 40 histories with 528 faults, 4,630,000 acknowledged writes and 546,000 checked reads.
The counts of faults include some that were skipped because a repair was running.

| promise | conditions | extent |
|---|---|---|
| P1, P2, P3 and P5 | Every history. Each ends with `verify`. | 2,280,000 records compared with the bytes of their embeddings |
| P4 | The peak RSS of each history's last processes | Nodes of 128 to 640 MiB |
| A conversion to 4-bit codes changes no answer | A node was stopped while `lagbound_short_code_ratio` was between 0 and 0.8 | 30 kills, 17 terminations and 3 power losses. A build that slows and logs the conversion showed 11 starts from a partly converted checkpoint. |
| Recall stays the same | Also with near copies or a large constant component after the conversion | At least 0.997 in each class of each run |
| An emptied node copies an index | Nodes at 100% of their capacity, and in 9 cases a kill, pause, partition or full disk within 9 s of the start | 19 of 19 copied it. All runs had 49 copies. |
| Batch messages change no answer | 15 and 18 nodes, with writes, approximate searches, partitions, resets and lost zones | Over 689,000 calls in 290,000 messages |
| Blobs in Raft log segments survive | Truncation, power losses, full disks and copied directories | 254 snapshot installs and 72 removed replicas |
| A backup holds each record at one moment | Under faults; 12 with an embedding dropped meanwhile, and 9 killed and resumed | 49 restored into a new node, and read whole |
| A text index is refused or complete | It was dropped and added again while nodes joined | 21 splits of a replica inside 74 backfills |
| A spare takes a lost node's replicas | One after another, under pauses and partitions | 19 attempts to lose a node |
| `with_existing` returns each record once, and then exactly its later changes | One and three partitions, through splits, moves and outages of 70 s | 91 copies with 838,000 changes |
| A leader whose only follower is full answers only right reads | The other two nodes then deposed it | 25 times, of which some never stalled the leader |
| A cluster upgrades from 0.5.0, and returns to it | Also on full disks | 20 changes of every node's release |

| without a history | result |
|---|---|
| An S3 mock that checks signatures: ten kinds of failure at 60% of the requests, credentials that last 1.5 s, 75 s of throttling, and simultaneous backups | Each backup was intact, or failed at its `--timeout`. Of three simultaneous ones, exactly one succeeded in 5 of 5 trials. |
| A collector that is stalled, slow, throttling or dead, or that answers with garbage or 200 MB; a log that nobody reads | No request failed, and the peak RSS rose by 6 MiB. SIGTERM took 2.3 s at most. Warnings were a minute apart, and no log line had a filter's or a record's text. |
| The dashboard in Chromium, with 27 texts that hold markup, quotes, control characters or right-to-left text, as ids, keywords, titles and payloads | All 424 checks passed. Each text stayed text, and its facet and its link found its record. The badges were right with one, two and three nodes paused. |
| Orders of two and three keys with cursors, among 30,000 records, during other writes and 17 kills | 817 of 817 queries, with 13,670 pages, equal a sort. |
| Boosted text searches among 80,000 records, while the boosted fields change and nodes fail | 300 of 300 equal a scan. |

## After the last fixes

A full batch has these scenarios: an upgrade from 0.5.0 with a rollback and the finalization; kills, pauses, reboots, partitions, lost packets and slow disks;
power losses and full, frozen, failing, emptied and restored disks; joins, splits and decommissions; lost zones of 15 nodes; and those of the first table.

| commit | histories | faults | acknowledged writes | checked reads | violations |
|---|---|---|---|---|---|
| 88f8ad9a | 12 | 156 | 1,029,000 | 123,000 | 0 |
| d70a24f9 | 11 | 183 | 1,440,000 | 280,000 | 0 |
| b8a3e8cb | 10 | 159 | 1,144,000 | 251,000 | 0 |
| dd518a21 | 7 | 88 | 570,000 | 106,000 | 0 |
| 6433fd20, after the last change of the product | 5 | 107 | 405,000 | 51,000 | 0 |

The first two batches sent no boosted groups. The fourth had shorter runs on 4 cores. It omitted the spares, the stalled leader, the near copies and the disks that another program keeps full, and none of its kills fell inside a conversion.
The fifth had only the upgrade, the faults of processes, networks and disks, and two runs with equal embeddings.
In the first four, the checker detected each of over 2,000 planted errors in a count with one legal value.

The scripts of the [earlier test](review-imports-counts-and-recovery.md) for counts, hybrid searches, updates, source versions, imports and the Python client were repeated at c14424dd or 88f8ad9a, and found nothing.

## Planted errors

The previous checker missed a third of the counts that were off by one, because concurrent writes make a range of counts legal.
Now 95% of the counts select one tenth or less of the ids, which meanwhile get only writes that change no count. So 94% of all counts have exactly one legal value.

| error, planted in one answer of a right history | detected |
|---|---|
| A count is off by one, where only one value is legal | 2,300 of 2,300 |
| Any strong count; any bounded count; a facet's count | 2,233 of 2,300; 2,021 of 2,200; 1,110 of 1,126 |
| A changed embedding or score | 3,450 of 3,450 |
| A lost record; a stale version; an omitted neighbor; a reversed page | 1,146 of 1,150; 1,058 of 1,063; 1,038 of 1,048; 1,094 of 1,100 |
| An omitted or repeated change of `with_existing` | 79 of 90, and 36 of 36 since the checker knows when a copy ended |

The other driver's checker detected 41 of 41 kinds of corruption in one history, and 40 in another, where it accepted a count of 0 that named shard 1 as missing. That cluster began with one shard.
A concurrent write or a tie can make a changed answer legal. A server that adds 1 to one count in 200 was detected 6 times in a run of 30 s.

## Runs that failed for the tester's mistakes

These seven runs are not in the counts above.

| runs | mistake |
|---|---|
| 2 | The driver gave up a write with an unknown outcome after `CAPACITY_EXCEEDED`, and the checker then reported its effect. In one run, the unexpected embedding was traced to an unacknowledged write. Three runs that keep retrying were right. |
| 1 | It sent `clear_embedding` in a put to 0.5.0, which refuses that key. |
| 1 | It copied two data directories without a sync, and then cut the power. Both nodes found the damage, and their shards stopped, as the fault model says. |
| 3 | The spare had less memory than the lost node, or that node was above 98% of its capacity. The repair waited, so `verify` could not run. |

## Review of tests

Commit b68265bd is as strict. It keeps the change log that the test reads from its start, and changes no assertion, timeout or workload. The one test of an expired cursor on that fixture does not depend on truncation.

These are the 20 removed tests that an [earlier review](review-of-replaced-tests.md) compared only by group. By design, lost nodes now stop and wait for `reset`, where they set their data aside and joined by themselves.
So do originals that meet a recovered copy, until their own voter returns. "The table" is `TestLostNodesStopOnMeetingASuccessor`.

| removed test | successor | verdict |
|---|---|---|
| `TestLostNodesSetTheirDataAsideAcrossAMove` | The table | As strict, with all seven cases |
| `TestLostNodesSetTheirDataAsideForAMovedSurvivorWithoutALeader` | `TestLostNodesStopForAMovedSurvivorWithoutALeader` | Stricter |
| `TestLostNodesSetTheirDataAsideForAnOlderDiskThatHasRecordedItsMove` | The table | As strict |
| `TestPausedLostNodesAcceptTheInvitationOfAMovedSurvivor` | The table | As strict. Two of its three cases share one. |
| `TestLostNodesJoinAMovedSurvivorWhoseJoinNamesThemOnlyAfterTheRecovery` | The table, `TestLostNodeReturnsThroughItsOwnJoin` | As strict |
| `TestLostNodesJoinACopiedSurvivorWhoseJoinChangesToHostNames` | The table | As strict, but the host names meet only paused nodes. |
| `TestSurvivorBansLostNodesThatItsMetadataNeverListed` | The table, `TestLostNodesStopForARecoveryOfADiskFromBeforeTheirOwn` | As strict |
| `TestEmptiedOriginalRefusesTheInvitationOfARecoveredCopy`, `TestEmptiedOriginalRefusesTheInvitationOfAReplacementInARecoveredCopy` | `TestEmptiedOriginalPrefersItsClusterToARecoveredCopy` | As strict |
| `TestOriginalsKeepTheirDataIfTheyStartAfterTheRepairOfARecoveredCopy`, `TestPausedOriginalsKeepTheirDataInASecondRecoveryOfACopy`, `TestOriginalsThatRanThroughTheRecoveryOfACopyIgnoreItsInvitation` | `TestOriginalsKeepTheirWritesOnMeetingARecoveredCopy`, `TestResumeUndoesTheStopForARecoveredCopy` | As strict for data. **Weaker by design:** the last two required that the originals keep serving. |
| `TestOriginalKeepsItsWritesIfOnlyItsJoinNamesARecoveredCopy`, `TestOriginalsIgnoreARecoveredCopyBeforeItsIncarnation` | None had the originals' own `--join` name the copy. | **Restored** as `TestOriginalsKeepTheirWritesIfOnlyTheirJoinNamesARecoveredCopy`. The originals now stop. |
| `TestOutdatedLostNodesSetTheirDataAsideForAMovedSurvivor`, `TestOutdatedOriginalsKeepTheirDataIfARecoveredCopyNamesThem` | `TestLostNodesOfThePreviousRelease*` | As strict for 0.5.0. **Weaker** for earlier releases, which is W42. |
| `TestCopiedClusterNeverContactsTheOriginal`, `TestRestartedNodeIgnoresACopyOfItsClusterInJoin` | `TestForkRunsBesideItsOriginals` | As strict for both sides' data. A copy now waits for `fork`. |
| `TestPreviousReleaseRefusesWhatItWouldDrop` | `TestPreviousReleaseRefusesNewRequestFields` | Narrower: one request instead of eight, because the markers that the others tested are gone. |
| `TestInitBeforeAnUpgradeRefusesNewFields` | None ran this release's `backup` and `restore` against the previous one. | **Restored** as `TestBackupAndRestoreWorkWithNodesOfThePreviousRelease` |

The model also read every test file that lost more than line breaks from 0e06b183 to dd518a21. `docs/reference/guarantees.md` did not change. No fault test's limit, timeout or seed changed. These edits are less strict, or different:

| edit | verdict |
|---|---|
| 16 index tests skip the race detector. | Less strict. They are single-threaded, and still run without it. |
| `TestWriteFixture` requires an unflushed last round only with `-save`. | Less strict. On a slow machine, its regular run may not replay the Raft log. The saved fixture still does. |
| Two feature tests accept `OUTCOME_UNKNOWN` if the last attempt had the expected code (d11c7ac8). | Less strict, but as the API documents. They inject no fault, so they no longer notice a needless change of the leader. |
| The scripts of K48 and H146 are gone. | Their successors use simulated disks and no slow link. What remains of K48 is a known issue without a test. |
| The script of H84 sends counts instead of key reads. | It follows the fix, which has its own tests, but is no longer deterministic. |
| The simulation's `rollbacks` profile has more faults and elections. | Stricter, although each seed has another schedule. |
| `TestReplicaResumesServingWellWithinTheBound`; the reserve's sizes | They follow changes of behavior. No document promised the former values. |

## Not tried

- Separate machines, TLS, arm64, Amazon S3 itself, a real collector, and browsers other than Chromium.
- More than 80,000 records in a history, wrong clocks, `recover`, and the 5 s of P2 as a measured delay. The checker requires only that no answer is older than that.
