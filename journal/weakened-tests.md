# The weakened tests U70 to U85, and U92

A model checked the present state of each. The runs used five cores of a 32-core AMD EPYC VM, at load averages of up to 170.

| id | state | what was done, or why it stays |
|---|---|---|
| U70 | Replaced | A simulation that logs without end now fails at 64 MiB of log. The largest of CI's seeds has 0.25 MB. A limit in real time would depend on the load. |
| U71 | Fixed | See [the fork test](#the-fork-test). |
| U72 | Restored | `TestClientOfThePreviousReleaseWorks` drops an index and takes a backup beside a purge again, and restores that backup too. The wait in `TestRepeatOfAFinishedRecoverySucceeds` stays: without it, the test loses a real majority. |
| U73 | Stays | The 18 index tests were started under the detector, and two had ended after 8 minutes on busy cores, without a report. That is too slow for CI. Node processes exceed their memory limits with it. |
| U74, U92 | Fixed and replaced | See [unknown outcomes](#unknown-outcomes-without-a-fault). |
| U75 | Stays | Only a pause of the store's periodic flush would make the check deterministic, and the node has no such switch. Each saved fixture has passed the check, and CI opens those. Not tried. |
| U76 | Partly restored earlier | K35, K48 and H84 have scripts again. None is deterministic, and H146 has only its tests on simulated links. |
| U77 | Stays | The two rows record the cost of the probe before a scan. Only its removal would restore them. The floor of 0.95 is unchanged. |
| U78 | Stays | With skips, single checkpoints vary by design. The test bounds the mean of the writes, and the size after each checkpoint. |
| U79 | Shown again | At 7b463c64 with the fix of R1050, `TestRevertedFixes` found `leaderless-child` by seed 1, `sender-term` by 2, `stop-in-membership-entry` by 3, `abandoned-split-with-stale-members` by 23 and `mixed-files` by 35. |
| U80 | Stays | The former assertions contradict [confirmed starts](confirmed-starts.md) and [declared identity](declared-identity.md). Lost nodes of 0.3.0 and 0.4.0 are the known issue W42. |
| U81 | Restored | `TestPreviousReleaseRefusesNewRequestFields` had been removed. It now sends `parts` to 0.6.0. The upgrade tests from 0.6.0 apply the strict rule for `like_id` from their start, because that release reports its version. |
| U82 | Stays | The deadline is [the rule of the product](catch-up-limit.md). The former one refused a third of the writes for 26 s. |
| U83 | Restored | `TestLoadedRowNeverGetsTheEmbeddingOfAnother` fails 20 of 20 runs without the check of a slot's generation. A replay hides that fault, so the test compares before any. The tests in `features/full_disk_linux_test.go` fill a real file system with blobs. |
| U84 | Partly | The long tier was started whole: see [its failures](#the-long-tier). L3, L7 and L13 have regular tests. CI still uses the test cache. |
| U85 | Restored | With `CI=true`, a missing `weed`, Chromium, earlier release or Debian data package fails the test, and `.ci/install.sh` requires each program. The tests of reverts, of loop disks and of other processors' kernels still skip. |

## Unknown outcomes without a fault

The commit that loosened two tests (d11c7ac8) blamed a change of the leader, and kept no log. That cannot be the whole cause.

| test | what can give it an unknown outcome |
|---|---|
| `TestSmallNodeThatTextHasFilledPurgesRestartsAndRebuilds` | It has one node, so no other leader. Only a timeout remains, of which the shortest is 5 s. |
| `TestChangeOfModelUnderLoad` | It kills a node during its writes, so it does inject a fault. The node's return also causes a handover. |
| `putUntilFull` | A hedge after 750 ms, a connection to a killed process, or a handover after a restart. |

The handover was a fault of the product, [R1050](bugs/R1050-handover-gives-unknown-outcome.md). No needless election was found: in 360 simulated restarts, no group changed its leader more than twice.

- `TestHandoverGivesNoWriteAnUnknownOutcome` requires both in simulated time.
- The tests that fill a single node with text require `CAPACITY_EXCEEDED` again, unless the write took a second or more.
- The tests with three processes still accept an unknown outcome with the expected last failure. A stall of any process can cause an election, and the test cannot measure another process's stalls.

## The fork test

`TestForkRunsBesideItsOriginals` passed 108 of 108 cases while random processes were stopped for up to 2 s. Longer stalls showed two causes.

1. `fork` took a stalled copy for an absent one: [R1051](bugs/R1051-stalled-copy-ends-fork.md).
2. The test ran its commands with the default `--connect-timeout` of 500 ms, so they ended if their endpoint was silent for about a second. Each command of `test/operations` that must succeed now has 1 minute, as in `test/features`.

With stalls of up to 6 s, 9 of 75 cases failed before: five for the first cause, and four for the second. After the fixes, 255 of 255 passed with stalls of up to 2 to 8 s. The log of the CI failure is lost, so it is not known which cause it had.

## Admission

[A review](review-of-tests-after-the-speed-work.md) called these weaker than in 0.6.0.

| test of 0.6.0 | state |
|---|---|
| The four tests of a burst, of stalls, of a slight overload and of the end of refusals | They had one follower whose reads wait, and their successors have two. `follower_read_delay_test.go` restores their loads and floors for one. It omits the calls of `RecordOverload`, which is gone, and lets the queue's rest exceed the offered rate. With two followers, the burst and the overload get 50,000 instead of 90,000 and 88,000, which is the known issue R889. |
| `TestSlowReplicaGainsDespiteAnOverestimatedRate` | It stays replaced. Run unchanged, it ends with a backlog of 2,200,000 or more instead of 200,000, which is [the new rule](lagging-replicas.md) and the known issue K40. |

## The long tier

| failure | cause |
|---|---|
| `TestIndexComesFromTheOtherSurvivorIfTheSenderFails/paused` | The test waited until the spare votes, but counted learners. Its pause then took a shard's majority, so the other survivor did not serve. It now also waits for the removal of the lost node. It failed 2 of 2 runs before, and passed 3 of 3 after. |
| `TestMatrix`, 30 cases with 6,000 matches among 12,000 rows | No commit caused it: 0.6.0 fails too, as does the commit that recorded the rows. With AVX-512, a range filter is cheaper, so the planner measures every match. The cases that were run with `GODEBUG=cpu.avx512f=off` pass. The matrix now plans with the costs of AVX2, and no row was saved again. It then passed whole in the long tier. |

That plan is not always the faster one. In those 30 cases, measuring every match took 65 to 986 µs of CPU time, and the other plan 36 to 311 µs.
The first is slowest where the components have very different scales, which the planner's estimate ignores.
