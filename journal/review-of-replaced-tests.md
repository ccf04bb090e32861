# Model review of the fault tests replaced after 0.5.0

A model that wrote none of the changes compared the tests of c303037 and 80e56048. It also read the table in [confirmed starts](confirmed-starts.md),
and the simulation changes that came with it. The verdicts come from reading, without mutation tests.

| tests | verdict |
|---|---|
| Checker, recovery failpoints, upgrade schedules, slow nodes | As strict or stricter. |
| `kill-all` before finalization, `TestNodeThatMissedTheUpgradeReturns` | Weaker by design: they need `resume`. The changelog says so. |
| Lost nodes and recovered copies | Three omitted cases are restored. Originals that meet a recovered copy now stop, by design. No successor has a survivor without a leader, and the table of moves never has both sides name each other in `--join`. |
| `TestOutdatedOriginals*` | Its successor in [the version gate](version-gate.md) runs no recovery. `TestLostNodesOfThePreviousRelease*` does, and now reads their records. |
| Simulation | Progress is weaker by design. The workload changed too: `failNodesInTurn` now kills its first node in half of the cases, where it always cut the power. |
| `TestOneSlowClockDoesNotBackdateTheCheck` | Weaker: the successor covers only skews above 60 s. [Expiry's entry](expiry-time-source.md) reports that L133 at 15 s still keeps 1 of 100 records. |
| Other listed tests with mocked clocks | As strict for safety, within 60 s. |
| `TestUnconfirmedScheduleFromFastClocksResumesWhenSetAgain`, `TestNoMinorityOfClocksAndOutagesAdvancesTheTime` | Changed without being listed. Both follow the design: no suspension, and no time without agreement. |

## Reproductions

42 of 50 scripts for lost data and wrong answers passed in one run on 80e56048. None showed its bug. L2 and L17 were not run. Eight failed in their setup:

| id | cause |
|---|---|
| L20, L21 | They expect a former log message. Both pass with the new one. |
| L4 | It moves nodes without `--moved-from`. |
| L14 | It rolls from 0.3.0, which is refused. |
| L26 | It expects lost nodes to set their data aside without `reset`. |
| L3, L7, L13 | Their setup was already known to fail. Their promises were not checked in another way. |

## Field types

Three nodes took 1,400 sequential HTTP writes of boundary values of `float64`, `bool`, `timestamp` and `text`, half of them while one node was killed.
They refused exactly the 123 puts that needed `clear_embedding`. Reads, filters, orders and range facets matched a model, and `verify` passed,
also after the restart, after round trips through JSON Lines, CSV and Parquet, and after a restore.

## Follow-up

Another model, which wrote none of the mechanisms, closed these findings.

| finding | result |
|---|---|
| `failNodesInTurn` | It always cuts the power again. Seeds 1 to 640 passed without a change of the system. |
| A survivor without a leader | `TestLostNodesStopForAMovedSurvivorWithoutALeader` passes. |
| Mutual `--join` lists | `TestLostNodesStopOnMeetingASuccessor` has the five former moves, and they pass. |
| L133 within 60 s | [Fixed](bugs/L133-slow-clock-backdates-later-checks.md). |
| `TestPowerLossNeverCostsARebuild` under load | No rebuild occurred. Its check that some segment is removed counted `Remove`, and segments go by `RemoveAll` since c636fd8b. It passed only if an injected error hit a temporary file, and failed 10 of 10 runs with four processes on two cores. It now counts segments, which is stricter, and passed 12 of 12. |
| Seed 19, `NOT_SERVING` | Both voters rebooted during the repair after a recovery, and one waited for the name of a lost node. That wait is designed, and the run preceded the simulated operator of a1876e10. The advice and the procedure now cover it. |
| A vote floor on a demoted replica | [It can deadlock](confirmed-starts.md#wrong-guesses), safely. It is a known issue. |

Commit c8b8c685 edited six tests, and weakened none:

| test | verdict |
|---|---|
| `TestBudgetEndsExcessCallsAndNoBulkWork` | Stricter: the last call's error was ignored, and must now be `OVERLOADED`. |
| `TestImportModes` | As strict: the same records result. `test/features/omitted_embedding_test.go` checks the refusal without the flag. |
| The two tests of `expiry set` | As strict: only the text of the refusal changed. |
| `TestDivergedFollowerIsReplacedDuringWrites` | As strict as in 0.5.0, whose puts erased the embedding. Without the edit they were refused, and it had no writes. |
| The two tests of copies in `rollback_test.go` | As strict: the copies declare their move, and the assertions are unchanged. |

The lines of `docs/guarantees.md` that changed since 0.5.0 were compared with the design. One narrowed a promise without it: lost nodes of earlier releases, which are now the known issue
[W42](bugs/W42-old-lost-nodes-ignore-moved-survivor.md). Three designed limits were missing: the wait for a peer that has set its data aside, the wait of any restart before
finalization, and a lost majority of five replicas that confirms a rebooted node.

## Second review

A third model read every edit of an existing file in `test/faults`, `test/lag`, `test/simulation` and `test/checker` from c8b8c685 to ef28e4a1, without mutation tests. No limit, timeout or seed range changed.

| edit | verdict |
|---|---|
| `TestPowerLossNeverCostsARebuild` (7d77b428) | Stricter. The crashes, their seed and the assertion on each are unchanged. Only the removal of a segment now satisfies its check of coverage. |
| The checker's `like_id` rule (e6d13554) | Weaker: a later page could use either the first or the current embedding, or be refused for the current state, so the fixed bug would pass. Since 940a3f8b, a cluster that starts finalized must use the first, and `TestLaterPageKeepsTheExample` checks the rule. That fix is the reviewer's own. Upgrade tests still accept both. |
| `isNewerCursorRefusal` (ffcdfee3) | A narrow exception, for later `like_id` pages at the one node that a test starts on a barred release. That binary cannot be changed. The exception does not end when the node is upgraded again. |
| `CAPACITY_EXCEEDED` for a delete with a source version | As strict for earlier operations. It is wider than the manual, which allows that only for an absent record. |
| Other edits of the checker | As strict. Each new rule applies only to text, typed fields, source versions, increments or new keys of the feed. |
| `test/faults`, `test/lag` | As strict. New options are off for existing tests, and four planted bugs follow moved code with the same effect. |
| Simulation | No operation or check is gone, but the workload is not the same. Text, events and named embeddings are now drawn too, so a seed has another schedule, and each earlier operation a slightly lower share. The seeds that expose the planted hazards were not searched again in this review. |

## Third review

A fourth model reviewed 940a3f8b, and narrowed two of the exceptions above. Those two edits are its own, and have unit tests.

| edit | verdict |
|---|---|
| The `like_id` rule (940a3f8b) | Stricter, and effective. A build whose later pages read the record again failed a fault test, with a `NOT_FOUND` that the former rule accepted. `TestExternalCluster` had kept the former rule, and now has the new one. Upgrade tests keep it even after their finalization. If the embedding changes during the first page, each page may use either value. |
| `isNewerCursorRefusal` | It now covers only calls that overlap the node's run on the barred release. |
| `CAPACITY_EXCEEDED` for a delete with a source version | It is now a step of the linearization, which requires an absent record and a source version above the stored one. |

## The catch-up limit and the count of refusals

| change | verdict |
|---|---|
| `TestPausedReplicaServesWithinItsPausePlusTenSeconds` and its [successors](catch-up-limit.md#tests-that-were-replaced) | Stricter on refused writes, and looser on the time to catch up, which is the new rule's purpose. No document promised the old deadline. The pause of one minute had been dropped, and is restored. |
| `TestRefusalsAreCountedByReason` | It tests the counters, not a fault. Its old load is now queued instead of refused. It still requires an `index_lag` refusal, and now compares every reason with its metric. |

## Not read

The removed unit tests outside `control/purge` and their successors, `test/knownbugs`, and most added tests, including `restarts_test.go` and `outdated_disks.go`.
