# Model review of the tests changed before release 0.7.0

A second model developer, which wrote none of these tests, read the changes of the Go and Python tests after [the previous review](review-of-tests-after-the-speed-work.md).
The runs used five cores of a 32-core AMD EPYC VM, at load averages of 150 to 320.

## Changed tests

| test | verdict |
|---|---|
| `TestOnlyARebootOfAMajorityAwaitsAReplacedMember` | As strict. Its former case of two voters required the bug W1103. It now checks one, two and three voters. [The cost](bugs/W1101-lost-nodes-form-a-majority-again.md) is the product's. |
| `TestIndexComesFromTheOtherSurvivorIfTheSenderFails` | As strict. The wait now establishes what its description had claimed, and the assertions are the same. |
| `TestMatrix` | No row or floor changed. **No test now covers the recall of the plans that only AVX-512 selects.** In the 30 known cases those measure every match. |
| The timeouts of `test/operations` and of the fork tests | As strict about results. They no longer require a response within 500 ms, which nothing promises on a busy machine. |
| `TestOverloadOfLargeSearchesWastesNoScanAndSparesTheOthers` | **Weaker, because the behavior is.** It starts after a refusal, since [the throttle](bugs/R991-cheap-large-queries-are-refused.md) does. The test of R1105 covers the other start. |
| `TestPagesLeaveHalfOfTheRequestMemory` | The bound during probes is the sum of two limits instead of their maximum, because pages and probes overlap. Pages keep the bound of half. |
| `TestReserveRefillsOnlyAStableDeficitFromWhichTheNodeRecovers` | **One case is weaker, because the behavior is.** "Small, with a log" has 3 MiB, and fails with the former 4 MiB. Without garbage or a waiting write, a refill must now leave three quarters of the reserve instead of half. Six cases are new. |
| `features/full_disk_linux_test.go` | The same assertions, and one more case of the purge. That test waits for the whole reserve instead of half, so it no longer covers a reserve that is still growing. |
| `writeUnlessFull`, `TestClientOfThePreviousReleaseWorks`, and the skips in CI | Stricter. |
| The Python tests, and `previous-tests.patch` | As strict. Each timeout under test keeps its relation to the delay. The queries that needed recent writes had no right to them, and are now strong. |
| `TestAnnouncedSchemaMayComeFromAnotherNode` | It follows the longer wait of R681, with the same tolerance after the discovery. |
| `slowness/stalls_test.go` | The same assertions. Its machines follow the new sampling of H1220. |
| The others | They follow a changed name, signature or limit, or only gain cases. |

The changes of the known bugs' scripts were read only in part.

## New tests against unfixed code

With the decisive line of its fix undone, the test of each of these failed: H1001, H1042, H1070, H1106, H1140, H1181, R1105, R1141, R1161, W1041, W1101, W1102, W1103, W1120 and W1124.

| id | gap | now |
|---|---|---|
| H1104 | **The test passed without the fix**, because its slow node kept a copyset. | A new test has the tester's scenario. It showed that [half of the bug](bugs/H1104-former-spare-is-never-readmitted.md) was not fixed, which it now is. |
| H1106 | The test called the new function itself, so it did not need the call in `updateSchema`. | It drops the index through the manager, and fails without that call. |
| W1124 | Only the client's queues had a test. | The coordinator's have one, which fails without the fix. |
| H1070 | No test covers the path from admission to `LeadsSaturatedShard`. | Open. It needs an overload of real replicas. |

## Failures

`TestCheckpointShrinksAfterManyDeletes` panicked with the tag `invariants`, which CI's race stage sets, because its entries have no records. It now runs only without that tag, in the integration stage.

No test failed by chance. Two races were found by reading, and removed from `operations/later_witness_test.go`:

- Three tests ran `resume` as soon as two nodes had started. It succeeds without a node that it cannot reach yet, and that node then waits forever. They now wait until each node lacks only the third.
- The test of H1181 took readiness as proof of a handshake, which a node awaits only for 20 ticks. It now also waits until every replica serves and is verified.

The new tests with node processes ran 10 times each, as did the changed ones of reboots, of the purge and of the previous client. Those of waivers ran 20 times.
The new tests outside `test/` ran at least 3 times under the race detector with the tag `invariants`, and the doubtful ones 20 to 100 times without it. The Python tests and the new simulation were only read.
The test of R1182 waits at most 20 s for its node to lead a shard, and shows nothing if it leads none. The tests of R681, R1182, H1183 and H1220 were not run against unfixed code in this review.
