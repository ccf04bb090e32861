# Model review of the tests changed after the work on speed

A model reviewer that wrote none of these changes read every removed or changed line of the tests from 75ba8be5 to 33311a97.
It also compared the tests of admission with those of 0.6.0 (d40c564e).

## Weaker, because the behavior is

| test | verdict |
|---|---|
| `TestSlowReplicaGainsDespiteAnOverestimatedRate` | **Its two successors are not as strict as the test of 0.6.0.** That one required a replica with a tenth of the rate to catch up under a load that the majority can just take. `TestSlowReplicaCatchesUpAsSoonAsTheLoadAllows` first lowers the load below the replica's rate. It is stricter about refusals and the time of the catch-up. `TestSlowReplicaLimitsAnOverloadOnlyUntilItHasCaughtUp` keeps the deadline, and checks the floor each second, but no longer requires that the replica stays caught up. Both losses are [the new rule](lagging-replicas.md), so they cannot be restored. |
| `admission/read_delay_test.go` | **As strict for the limit that exists now, but three guarantees of 0.6.0 have no test.** See the next section. |
| `placement/simulation_test.go` | A move may give up the replica of a node that is too slow, as that of a node that is down. Nothing changes for other nodes. |
| `simulation/scenario/agreement.go` | A follower that has counted the copies itself may now show that an earlier term committed an entry, as a leader could. The check trusts that count, which `TestReadsCoverEveryEarlierCommit` tests. |

## The limit by the delay of reads

| test of 0.6.0 | now |
|---|---|
| `TestBurstWithinTheDrainRateIsAdmittedWholeDespiteReadDelay` | **Reversed.** A burst that the index could take is now limited if a majority's reads wait. The successor admits one whole only below that delay. |
| `TestReadDelayAtMostDoublesTheRefusalsOfASlightOverload` | **No successor.** The floors that remain are 1.1 times the preceding rate, and half of the drain rate. |
| `TestStallsCauseNoRefusalsWithinTheDrainRate` | **Weaker.** Reads waited all the time, and now do for a tenth of it. |
| `TestRefusalsEndAfterABurstAlthoughReadsStillWait` | Weaker in that the later rate must also have preceded the burst. It now also permits no refusal. |
| `TestBurstIsLimitedByTheReadDelayOfAFollower` | The same tolerance, at three rates, but for two followers. One follower must limit nothing (H469). Writes that arrived during the burst may be refused after it. |
| `TestElasticWorkGetsOnlyTheRateThatOtherWritesLeave` | Stricter: 63,000 to 77,000 instead of over 60,000. |
| The others | The same assertions. Those of the meter and of bulk deletes are in `delay_meter_test.go`. |

## Restored

| test | assertion |
|---|---|
| `TestPagesLeaveHalfOfTheRequestMemory` | It had stopped checking the memory during probes. It bounds that by the probes' reservations. |
| `TestSlowReplicaLimitsAnOverloadOnlyUntilItHasCaughtUp` | Its floor is checked only inside a loop, so it now requires a backlog that enters the loop. |

## As strict

| file | change, and why it loses nothing |
|---|---|
| `client/write_hedge_test.go` | The write must still go unhedged, and be recorded. The expiry of the slowest write gains a case. |
| `client/{scenarios,silence}_test.go`, `cli/cli_test.go`, `test_retry_scenarios.py` | The fake servers answer the request for routes that W900 needs. The assertions are the same. |
| `test_uploads.py` | The failover has the same assertion. Its probe is 16 times the default share, so only the new test of an upload that stays uses the default. |
| `keyword_capacity_test.go`, `dataservice/exchange_test.go`, `memory/governor_test.go` | The expected values follow the new charge for replicas, which is 0 at the former limit. The tolerance fell from 51% to 24% of the effect. |
| `coordinator/changes_test.go` | An idle consumer must hold exactly the probes' reservation instead of 0. |
| `coordinator/shedding_test.go` | The test passes the weight that the limiter used to compute. |
| `replica/quorum_model_test.go`, `simulation/{hazards,reverts}_test.go` | The former schedules and planted bugs remain, beside new ones. |
| `features/{restore_capacity,stale_schema}_test.go`, `schemachange/progress_test.go`, `backup/manifest_test.go` | They only gain cases or records. |
| The others | They follow a changed name or signature. |

Ten scripts of known bugs were removed. The journal names a test for each, but the reviewer did not disable the fixes to see those fail.
R810 is still among the known issues in a narrower form, for which there is no script.

## New tests in real time

Those of `client`, `memory`, `builder`, `host`, `snapshot` and `store` ran 10 times each on two cores of a machine with a load average of over 100, and none failed.
Their timeouts are 10 s or more. The tests with node processes were only read:

- `TestFloodOfAnyRequestStaysWithinTheMemoryLimit` is the likeliest to fail on a busy machine. It needs some response to each flood of 4 s, and a stall of a node changes its peak memory. It is in the long tier.
- `TestDestinationsStayReadyIfTheSourceOfTheirMovesFails` passes without testing anything if the moves end before the kill.
