# B49: after deletes on a full node, one create exceeds the lag bound

**Found by** a model tester of the core.

**How it showed.** One node on two shared cores held 99% of its capacity, with 64 dimensions. It deleted records in batches, indexed those deletes,
and then took a single create. The lag is the time from that create's acknowledgment until a count returned.

| memory | lag bound | records | deleted | lag in s |
|---|---|---|---|---|
| 512 MiB | 1 s | 1,500,000 | 100,000 | 2.43, 2.73, 2.79 |
| 512 MiB | 1 s | 1,500,000 | 70,000 | 0.01 |
| 256 MiB | 500 ms | 560,000 | 40,000 | 0.57, 0.77 |
| 256 MiB | 500 ms | 453,000 (80%) | 40,000 | 0.01 |

With the default bound of 5 s, the first case lagged by 2.4 to 2.9 s on one or two cores, which is within that bound.

**Cause.** `countSpareSlots` allowed 7% more slots than the larger of the row count and the capacity with cells.
A node that has given up its cells has more rows than that capacity, so each delete removed 1.07 spare slots, and none was left after 6.5% of the rows.
[B38](B38-creates-after-a-purge.md)'s fix divides a sweep among inserts, but deletes used up the spare slots without that pacing.
Admission still accepted a create, for which `reclaimAndApply` ran the rest of the sweep at once.

**Fix.** Inserts may use 7% more slots than the record capacity, which omits optional cells. While such cells exist, the sweep is still scheduled by the slots that fit beside them.
If the graph exceeds those, the cells are dropped until there is room. Nodes whose capacity includes cells were not affected.

One node with 512 MiB, on two shared cores of an AMD EPYC, held 1,500,500 x 64:

| | before | after |
|---|---|---|
| Lag of a single create after a purge of 8%, in s | 1.67, 1.76 | 0.01, 0.01 |
| The same in the tester's script, at 256 MiB | 0.68, and 0.12 on four cores | 0.01 |
| Reported capacity, and the records that fit after a purge of 10% | 1,515,902 | 1,515,902 |
| Peak RSS in MiB with creates after a purge of 10%, 50% and 90% | 418, 439, 406 | 427, 440, 403 |
| Creates in 60 s after a purge of 50% and 90% | 269,000 and 391,500 | 239,500 and 476,000 |

**Test.** `TestDeletesFromAFullIndexKeepItsSpareSlots` fails without the fix.

**Cost.** The single runs above show no consistent difference. A node close to the limit of its optional cells may drop them in a burst, which was not measured.

**Limits.** Two other causes of the same wait are [B57](B57-compaction-takes-the-spare-slots.md) and [B58](B58-recovery-takes-the-spare-slots.md).
Keywords or an added index that lower the capacity during a sweep still remove spare slots without pacing. That was not tried on a real node.
