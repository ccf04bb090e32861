# Model test of zone faults, late attempts and planted bugs

A model that wrote none of the recovery, admission or search code tested commit 25db606f on node processes, on 8 cores of a heavily shared AMD EPYC.
Its drivers recorded HTTP requests and responses, and compared them with a model. They are not in the repository. No timing was judged.

## Zones

Three runs had 6 nodes in three zones, 128 or 160 MiB each, and `--replace-after 12s`. Records had a text field, source versions and increments, and 30% of them shared two embeddings.
The 16 events were a zone that was killed, paused or cut off for less and for more than `--replace-after`, links cut in each direction, an emptied zone, a replaced zone, a spare,
nodes added during an outage, and rolling restarts that waited only for `/readyz`. Seven of them came with a closed-loop burst of writes.

| promise | result |
|---|---|
| No acknowledged write is lost, and no delete marker | All 878,475 operations had the expected result. The final records matched, and `verify` passed. |
| Results are current, and complete within the lag bound | 7,632 queries, counts, text and vector searches with 431,941 records had no violation. A serving replica's highest reported lag was 4.6 s. |
| Memory | The highest peak was 95 MiB, with about 27,000 records. That is far from a full node. |
| No zone gets a majority | It held for each three-replica layout that was sampled, during and after each event. |
| A ready node can answer | **Violated** by a node that is cut off. |

Such a node refused every request from 0.6 s after the cut, but `/readyz` returned 200 until its replicas exceeded the lag bound: for 6 s by default, and for 30.9 s with a bound of 30 s.
Readiness now includes the condition under which the node refuses requests at once. That alone would have flapped in a zone, whose handshakes and discovery calls have no sender yet,
and so reset the silence every few seconds. They no longer count where a zone's own frames do not. In three cuts each, both nodes became ready again without that change,
and with it stayed unready from about 1 s after the cut until its end. A node that gets no request still stays ready for the lag bound.

One further count failed at a ready node, in the first 3 s after its zone's outgoing links were cut.

## Copies of one embedding

For each metric, 45% of 20,000 records shared three embeddings, and 3% were near copies or multiples of them. The 1,728 searches ran after the load, after most copies were deleted, and after restarts.
They used the graph, `exact`, three pages or groups, with and without filters. Counts, distances and exact results all matched a scan. The lowest mean recall of a kind of query was 0.992.
No node reached 20 audits, so the adjusted effort was not tested.

## Late attempts

The [previous test](review-catalog-and-text.md#a-wrong-model) left five extra changes untraced. Here each put and patch wrote a unique token, which the change feed traced, through 20 pauses and 4 kills.

| operations | count | applied |
|---|---|---|
| All | 34,260 | None twice, and each success exactly as its result said |
| Puts and patches that only got refusals | 4,562 | None |
| Those refused after an attempt with an unknown outcome | 2,530 | 71, each once and after `NOT_FOUND` |

The code agrees. `applyOnce` returns a saved success, which includes a skipped source version, and evaluates a saved failure again. [api.md](../docs/reference/api.md#retries) allows that,
and the Go and Python clients report such a call as `OUTCOME_UNKNOWN`. The five changes have the same signs, but their runs cannot be traced afterwards.

## Planted bugs

New draws had given each simulation seed another schedule, so the searches were repeated.

| kind | result |
|---|---|
| 25 planted bugs of the fault tests | All are detected. Two no longer compiled, and were repaired. `TestPlantedBugsApply` checks only that the text matches. |
| 15 directed hazards | All are detected. |
| 6 hazards of confirmed starts | Found by the seeds 9, 12, 19, 19, 19 and 52. |
| 7 reverted fixes | Found by seed 1 (`leader-before-term`), 2 (`apply-before-term`), 6 (both `split-lost`), 34 (`read-ahead-to-commit`), 40 (`commit-hint`) and 56 (`failed-sync`). |
| The other 7 reverted fixes | **Not shown.** They compile, and passed the first 48 to 55 seeds, which was all that there was time for. They had needed [206 to 3,045](simulation.md#reverted-fixes). |

Those are `mixed-files`, `leaderless-child`, `abandoned-split-with-stale-members`, `stop-in-membership-entry`, `uncommitted-snapshot`, `sender-term` and `install-after-fence`.
