# Model review of the tests changed with quorum reads, turns by load and hedges

A model that wrote none of these changes read every removed or changed line of the tests since ad30df81.

## Weaker, because the behavior is

| test | verdict |
|---|---|
| `TestSlowReplicaGainsDespiteAnOverestimatedRate` | **Not as strict.** Its second phase offers three times the majority's rate instead of that rate. The former workload fails now, with a backlog of 1,660,000 against a limit of 200,000. A minority [limits no write that the majority can take](minority-limits.md), so a replica that is slower than such a load stays behind until the load falls. That widens the known issue K40, and no promise of P1 to P5 depends on it. The former assertion contradicts `TestMinorityDelaysNoWriteThatTheMajorityCanTake`, so it was not restored. |
| `admission/read_delay_test.go` | The simulations of the deleted limit went with it. Nothing limits a write burst for the sake of reads now, and no test bounds their delay in one. The tests of the meter and of bulk deletes moved to `delay_meter_test.go`. `TestBurstKeepsGoodputAndLag` and `TestElasticWorkLeavesRoom` cover the end of refusals and elastic work. `TestStallsCauseNoRefusalsWithinTheDrainRate` tested `RecordOverload`, which is gone. |

## Restored

Three tests were replaced together with their mechanism, but each also asserted something that still holds.

| former test | assertion that was lost | test now |
|---|---|---|
| `TestOnlyConcurrentQueriesOfALargeClusterWait` | Twelve nodes batch nothing. | `TestSmallClusterBatchesNothingAtAnyLoad` |
| `TestTurnsFollowTheTypicalLatency` | A minority of expensive queries does not move the typical latency, which still times the probes of a forwarded query. | `TestTypicalLatencyIgnoresAMinorityOfExpensiveQueries` |
| `TestOnlyABusyClusterForwards` | Forwarding ends with the load. Its successor only inspected the schedule. | The same name, with reported loads |

## As strict

| file | change, and why it loses nothing |
|---|---|
| `routing/gather_test.go` | A straggler is hedged after 1.25 times the others' duration instead of twice, and the time is still exact. The budget test's `CallTimeout` rose from 1 to 3 s, which is the shortest in a node, because a hedge without budget now waits 1.5 s instead of 1 s. Its assertions are the same. |
| `coordinator/{batching,query_forwarding}_test.go` | Waits are compared exactly, for five loads. The least forwarded count rose from 800 to 880. |
| `coordinator/fake*_test.go` | The fake nodes attach records, so most older tests take that path. A second round still follows wherever the attached records do not suffice. |
| `client/router_test.go` | One test waits for the clock before the same assertion. The rotation of key reads is tested with two ids, since one id now goes to its leader, which is tested too. |
| `client/server_test.go` | The fake node accepts a request without a key only if it has parts. |
| `expansion_test.go`, `features/text_terms_test.go` | They required that the 33rd term is ignored, which was W803. They require that it counts. |
| `textquery/query_test.go` | The limit of 32 clauses is gone. The limit on weights that replaces it is tested, and the limit on terms remains. |
| `index/edits_test.go` | Stricter: 16,384 edits must be listed whole, and the gap is at the log's capacity. |
| `slowness/detector_test.go` | The same bound, as a time instead of a count of samples. |
| `evaluator_test.go`, `cells/kernel_test.go`, `recall/ranges_test.go`, `hybrid_search_test.go` | They only gain cases. |
| `textcomponent/slices_test.go` | It first finishes the merges that a batch no longer runs by itself. |

## Removed scripts of known bugs

For each, one line of the fix was disabled, and this test failed. The tests run no node processes, so they do not show the scripts' rates and latencies.

| bug | test |
|---|---|
| H401 | `TestCoordinatorThatCannotReachAShardFailsNoForwardedQuery` |
| H460 | `TestReadsOfAStalledShardWaitInTheClient` |
| H461 | `TestFewRequestsWaitForAnUnavailableShard` |
| H463 | `TestSlowWitnessIsCounted` |
| H465 | `TestStalledShardLeavesTheConnectionToOtherShards` |
| H467 | `TestElections`, "pre-vote does not wait for a sync" |
| H469 | `TestSlowMachineLimitsNoOverloadAfterAPause` |
| H470 | `TestWriteIsNotHedgedWhereAllWritesAreSlow` |
| R464 | `TestNodeThatStallsInBurstsIsSlowUntilTheyEnd` |
| R550 | `TestWritesWaitForAConversionOnlyIfMemoryIsShort` |

## New tests in real time

Those of `client`, `host`, `transport`, `dataservice` and `store` ran 10 to 25 times each on two cores of a machine with a load average of over 100, and none failed.
Reading found two faults, which are fixed. In `TestReadsAvoidAnEndpointWithALateReadAlsoWithoutHedges`, a refresh of the routes could go to the paused endpoint instead of the read.
`TestReadsOfAStalledShardWaitInTheClient` waited without a timeout.

Three remaining limits are in the README without a script. [The one of H470](bugs/H470-slow-syncs-refuse-go-writes.md) showed in only one of two runs, the [late reads](hedging.md) are a few in a run,
and a script for [a starved node](saturated-copyset.md) needs idle cores for its control run, which this review did not have.
