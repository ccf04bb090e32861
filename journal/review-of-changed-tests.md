# Model review of the tests changed with shared blobs, batch messages and 4-bit codes

A reviewer that wrote none of these changes read each test, checker and simulation file that lost a line after ea33459e, and three older changes.
"As strict" is a judgment from reading, unless a run is named. Benchmarks and the bodies of new tests were not reviewed.

## Weaker, and restored

| file | what was lost | now |
|---|---|---|
| `index/hints_test.go` | That `VisitHints` visits each change once, in order. | It requires that again. |
| `jsonapi/float_test.go`, now `vector/decimal_test.go` | The largest scale of its numbers fell from 10^17 to 10^7. | It covers both ranges. |
| `concurrent/yield_test.go` | No test called `YieldUntil` with a due time. | One does. On a busy machine it failed 5 of 10 runs if the due time was ignored, and passed 20 of 20 otherwise. |
| `recall/matrix_test.go` | A 4-bit case was silently omitted if its index kept int8 codes. | That fails if the matrix records the case. All 17 such sets pass. |
| `operations/recover_previous_release_test.go` | A comment promised the exit status 0, and nothing checked it. | It is checked. |

## Weaker, and not restored

- **`recall/testdata/matrix.tsv`** was saved again with the probe before a scan (b64fd303). It keeps all 786 cases, and the limits of 0.95 and 1.25 are unchanged.
  But `clustered_64,cosine,400000,mix: price` now costs 1.345 times its former row, so it fails the former bound. Three other price cases rose by 7% to 15%.
  The recall of `coarse_half_384,dot,60000,queries 10%` fell from 0.988 to 0.960. No other recall fell by more than 0.002.
- **`simulation/reverts_test.go`:** by [its own figures](simulation.md#profiles), no seed finds `install-after-fence` (0 of 60) or `uncommitted-snapshot` (0 of 50),
  so `TestRevertedFixes` cannot be expected to pass for them. Each has a directed test instead. This review did not run `-reverts`.
- **`itemlog/log_test.go`:** the bounds for each single checkpoint now run only with a closed version gate. With skips, the test bounds the mean of the writes, and the mean and maximum of the size.
  Items grew from 100 to 256 bytes, so the allowance of 10% covers more overhead. `requireLoadable` is as strict for its former callers.

## As strict

| file | change, and why it loses nothing |
|---|---|
| `simulation/simulation_test.go` | The 2 minutes now count from the last log line. That limit tested no promise, and the simulated timeouts are unchanged. A run that logs for ever still fails, but only at the timeout of `go test`. |
| `host/confirmation_test.go` | `TestVotersCopyTheVoteFloorOfADemotedReplica` has the same disks. It requires progress without an operator, and the entry that the waiver lost. `TestWaiverRemovesTheVoteFloor` keeps the waiver. |
| `operations/recover_previous_release_test.go` | Every former assertion remains. The survivor is paused during two of them, since a contact now ends the lost nodes, which the test also requires. |
| `scenario/rollback.go` | Stricter. The outdated nodes had waited for their witnesses, so the operation did not reach its state. They are now resumed, and run 4 to 8 s instead of 3 to 6 s. |
| `scenario/{operations,schedule,splits,scenario}.go`, `simulate/main.go` | `suspendFaults` has the same steps. Profiles are additional runs. |
| `simulation/hazards_test.go` | It also accepts a violated invariant, which is a failure of the only test that runs. |
| `overlay/overlay.go`, `faults/planted_test.go` | Stricter: patches must compile. |
| `transport/{batching,started_call}_test.go` | Delayed frames no longer exist. The successors count messages exactly, and compare the start time with the last member's join. |
| `host/durability_test.go` | It adds a second point to stop at. |
| `index/recall_audit_test.go`, `recall_test.go` | The assertions are the same, on harder data. The former data fails them, since its recall of 0.9803 raises no effort. The larger budget keeps int8 codes, as before. |
| `features/model_change_test.go` | The size has exactly 8 digits instead of exactly 9. No other test of memory or capacity lost a bound: `hnsw/graph_test.go` and `textindex/index_test.go` still require equality. |
| `checker/{client,facets,history,queries,search_pages,typed_values}.go` | Boosts, orders and summaries are new. Each rule is unchanged for a request without them. |
| `checker/keys.go` | The pruned search tries a subset of the former orders, so it cannot accept a history that was rejected. |
| `operations/keyword_capacity_test.go` | `putUntilFull` rejected `OUTCOME_UNKNOWN`, which P1 allows. It now accepts that only if the last cause is `CAPACITY_EXCEEDED`, and reads the id to keep the count exact. An attempt that applies after that read could make a test fail, but not pass. |
| `driver/{pages,text}.go` | They draw more kinds of requests, so each seed has another workload. Every former kind remains. |
| `planner/search_test.go` | 200,000 matches now begin with a probe, and it still expects each step exactly. |
| `textcomponent/read_test.go`, `textindex/index_test.go` | The first has more rounds and boosts. The second has five searches instead of one before it counts the same work. |
| `client/router_test.go`, `cells/kernel_amd64_test.go` | Their checks moved to `turnclock` and `vector`. |
| `bench/model/{facets,text}_test.go`, `coordinator/batching_test.go`, `routing_test.go`, `builder/{harness,sweep_pace}_test.go`, `index/{index,workload_fixture}_test.go`, `textindex/{fixture,model}_test.go`, `postings/kernel_test.go`, `statistics_test.go`, `maintenance_test.go`, `load_legacy_test.go`, `generated_sets_test.go`, `machinetest.go` | They follow new signatures, messages and sizes. |

## Older changes

| change | verdict |
|---|---|
| The move to `test/vectorsets` (77f1010f) | A pure move. Apart from names and comments, both sides have the same lines, so no data or limit changed. |
| `simulation/disk/filesystem.go` since 0.5.0 | As strict. File identities went with their only reader. A hard link can fail like a create, is durable only after its directory's sync, and frees space only with its last name. |
| Two rules of the checker (884f78e5) | Both are stricter. A newer cursor may be refused only during a run of the barred release. A delete with a source version may exceed the capacity only while its record is absent. |

## Promises

The row of [W42](bugs/W42-old-lost-nodes-ignore-moved-survivor.md) had been removed, and the guarantees had made exceptions of two of its three remaining cases.
The design says that lost nodes stop after a reboot or any contact, and has no such exception. The third case, with new addresses on both sides, contradicted even the new text.
So the row is back with all three. Its script shows the reboot: a deleted record gets HTTP 200 from 0.5.0, and 503 once the lost nodes are upgraded. The other two cases were not run.

K35 and the third case of K48 lost their scripts, and the known issues list what remains of each. No other promise was narrowed.
The only new flags are those of `bench` and of tests, so no new switch needs a comment.
