# Review of the changes to the fault tests

A model reviewer who wrote none of them read every line of `test/checker`, `test/driver`, `test/faults` and `test/simulation` that was removed or changed
between 0eefa7a and bcdd1e17. None of those changes weakens a limit, a timing, a workload or a seed. Verdicts without a run are from reading.

## Changes since 0.4.0

| verdict | change |
|---|---|
| stricter | The checks of `missing_shards`, partial and incomplete facets, ties and `like_id`. A listed shard whose range is unknown excuses one initial shard, as before. |
| stricter | Bulk runs restore two backups, open late feeds at the full rate, and keep their hot ids. |
| stricter | `TestRecoveryResumesAfterACrash` accepts one error instead of any. `TestUpgradedClusterRefusesOutdatedNodes` keeps a workload, and its sleep is under that workload. |
| stricter | The simulation exempts one node ID instead of all nodes, and forgets no values after a recovery. It has three more operations, a partial query client and three more reverts. New draws change each seed's schedule. |
| wrong, replaced by one as strict | `TestResumedRestoreIsCompleteAfterWritesAtAStaleNode` accepted L8. It requires the refusal, and still the complete restore. |
| wrong, replaced by one as strict | Conditional puts without an embedding are refused since L13, so histories send the explicit form, with the same model. `TestConditionalPutCannotOmitAStoredEmbedding` has the refusal. |
| wrong, replaced by one as strict | The revert `abandoned-split` is unreachable alone, and `install-after-fence` is hidden by a second guard. Each patch remains, together with the one that makes it reachable. They were not run again. |
| equivalent | The lag of a status is the maximum over serving replicas, which is 0.4.0's formula for `max_index_lag_ms`. |
| equivalent | Subsumed purges lose only optional steps. An exempt node's commits are not recorded. |
| equivalent | The marks of unread parts, `legacy_filter`, the locations of three planted bugs, the deletion of unused backups, and moved helpers. |
| equivalent | `TestExternalClusterOnLocalProcesses` keeps 144 MiB by default. Its limit grows only with `-bulk-records`, by 720 bytes a record, where other tests have 480. |

## Weakened tests

| test | with its strictness restored | outcome |
|---|---|---|
| Even seeds with bulk records dropped one index at a time (T4). | Seeds 2, 4 and 6 of `TestSeededFeatureSchedules` passed with `-bulk-records 100000 -recovery-timeout 3m`. Each answered 4,286 to 4,974 queries, and refused 10,759 to 12,812 for an index. 1,150,000 records were not run. | Restored. |
| The lower-memory-limit tests wait 2.5 s (T5). | 30 of 30 cases passed, but a script shows the race that failed earlier runs. | Restored, with the fix of [T10](bugs/T10-create-refused-below-capacity.md). |
| `TestShardMovesToASlowNodeDuringAnUpgrade` stops its workload (T2). | It failed twice from 0.3.0 and once from 0.4.0, in three runs. | Still weakened, by [H126](bugs/H126-old-leader-never-promotes-slow-learner.md). |
| T11: two metering tests of `internal/index` read the meters instead of `GetWorkRates`. | The limit on the graph rate required that edit. But a `GetWorkRates` that ignored the measured graph rate then passed the metering and admission tests. | `TestMeasuredGraphRateIsReportedBelowTheSampledLimit` fails with that mutation. |

## R44's script

1089ade7 replaced a wrong test with one as strict. 2,400,000 keys fit in a build without cgo, so the script lacked its trigger. The limit and the verdict are unchanged,
and the 600,000 further records replace as many overwrites. On that build, the script showed R44 and its control passed, in one run each.

## TestOneFastClockDoesNotSuspendAConfirmedField

A model tester who did not write e4682636 read its change to this test. Some change was necessary: the former case required a purge on readings that a slow clock gives too, where it loses data.
But the tests are less strict for a confirmation at a fast clock. The edited test no longer has one, and `TestConfirmationAtOneFastClockOnlyDelaysAPurge` accepts a delay, which is a documented cost.
It keeps the assertions of no suspension and of the final values, once the third node reports.

Its name claims too much. It never loads values from before the confirmation, and with those, real nodes show
[L124](bugs/L124-one-fast-clock-backdates-expiry-check.md) and [H163](bugs/H163-fast-check-time-prolongs-suspension.md). The former test did not load them either.
ad7022fd fixed both bugs and removed that test. [L101](bugs/L101-one-slow-clock-backdates-expiry-check.md) reviews that change.

## Steps without an end in the register search

`TestSeededUpgradeSchedules/3` once failed because one id "could not be linearized within 1m0s". The product's responses were correct: the id's feed shows
a patch, and then the delete of a purge. The disk had stalled for about 35 s (one node took 6.5 s to open its store, against 60 ms), so 11 requests to create
a purge got no response. Each had a different filter, so `isSubsumedBy` removed none, and the search tried every subset of their 22 steps after one wrong choice.

`findRegisterFailure` now orders a step without an end and without an effect after all steps that have an end, as the search for feeds already did. Such a step
is possible in every state, so no verdict changes. The timeout, the workload and the seed are unchanged. The whole saved history passes in 6 s.
`TestPrunedRegisterSearchAgreesWithTheFullSearch` compares both searches on 10,000 random histories.
