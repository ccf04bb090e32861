# T1: tests that failed now and then on a busy machine

CI runs showed the first failures. The others came from running many copies of each test binary on 4 cores that other processes also used.
Counts are failed runs of a whole package, under uneven load. [flaky-tests.md](../flaky-tests.md) has the earlier cases.

## Faults of the product

| symptom | cause and fix | test, which fails without the fix |
|---|---|---|
| `address already in use` for a port that had just been allocated | The check listened on the port, and a child process that was forked meanwhile held that socket until its exec. The check now only binds, under `syscall.ForkLock`. | `TestAllocatedPortsAreFreeWhileProcessesStart`: 195 of 196 runs before, 0 of 27 after |
| `purge` ended with `OUTCOME_UNKNOWN`, once in `TestReadsAreRefusedDuringARestore`. | The Go client abandoned `CreatePurge` after 1 s of silence, although it never retries it. It now waits once the call is sent: see H47. | `TestCreatePurgeOutlastsAShortPauseOfItsEndpoint` |
| A moved cluster refused its client after a restart, once in `TestMovedClusterServesAndRestartsWithAMinorityDown`. | A node that restarted before a new incarnation had recorded its address took that for another move, and began a second incarnation. It now stores the address at which it entered the first. | `TestRestartBeforeAnIncarnationRecordsTheAddressIsNoMove` |
| That test then failed in 1 of 77 runs, with a client that was bound to the original cluster's ID. | While a moved node stored its new incarnation, it reported the former one. It now reports none. That was not the whole cause: the test still failed in 5 of 90 starved runs, and then in none of 698. The cause that remains is H48, a kill between storing the incarnation and storing that address. | The same |
| A successful `recover` reported outdated metadata, once in `TestRecoverFromALaggingSurvivorRetiresNodesThatReturn`. | The client's first attempt retired the lost nodes while its second was inspecting the survivors. That error is now retryable. | `TestRecoveryThatAnEarlierAttemptOvertakesIsRetryable` |
| A sole node warned that it was slower than its peers, once in `TestMetricsFollowTheNode`. | The warning is now logged only by a node with peers. | Only that test, under starvation |

It is unknown whether the first row explains the five seeds of [upgrade-and-fault-review.md](../upgrade-and-fault-review.md), whose ports were taken at a restart.

## Faults of the tests

| package | cause and fix | before | after |
|---|---|---|---|
| `internal/control/cluster` | Calls and probes timed out for lack of CPU time, in seven tests. The nodes now use in-memory connections and the simulated clock of `testing/synctest`. | 17 of 24, with 24 copies | 0 of 75 with 24 copies, and 0 of 111 with 12 |
| `internal/coordinator` | The same, and a stopped node's port was taken by another test. The fix is the same. | 3 of 38 at first; 1 of 30 after narrower fixes | 0 of 32, and 0 of 222 without the 12 slowest tests |
| `internal/replication/transport` | A stopped node's port was not reserved. | 0 of 190 | 0 of 64 |

No assertion became weaker, and `TestMovedNodeIsNotTakenForACopy` no longer retries. A bug that was planted in the detection of copies, and one in the avoidance
of paused nodes, each failed the simulated tests. `TestUpdatesApplyOnceAcrossLeaderCrashes` keeps the real clock.

Go 1.26's race detector crashed in 3 of 4 runs on the simulated clock, because all timers of a bubble share one of its contexts. Both packages
therefore set `GOMAXPROCS` to 1 under `-race`. The detector still reported a planted race.

`TestStalledFramesDoNotBlockOtherStreams` passed all 254 runs, and `TestUnreachableClusterEndsRetries` all 40, so their causes remain inferred.
The simulated clock does not change what a new node does if one of its seeds answers late. Three starved runs showed no refusal of a `--join` that named two clusters.
