# Disk growth, and an index that does not fit

Hardware: a 32-vCPU AMD EPYC virtual machine, on 14 cores shared with other jobs at a load average of 40 to 200.
Three nodes of 512 MiB hold 1,000,000 x 64 each.

## What grows

Disk use was still rising after six minutes of `churn`. Sampling each kind of file at 9,000 changes/s showed the data log
level at 2.0 GiB from minute 9, where the change feed's size limit binds, and the Raft log at 382 MiB. Only the saved results
of idempotency keys were still rising, at 184 MiB after 16 minutes. They lived for up to 22.

## Saved results

| option | outcome |
|---|---|
| Five generations per retention instead of one | Built. Results live 11 to 13.2 minutes. A write looks in six generations instead of two, and still took 27 us of CPU against 47, in one noisy run with 40% fewer keys: misses of the filter cache dominate. |
| Compact a generation when it is deleted | Built. Without it, the space came back about three minutes later. |
| Shorter results | Rejected. Of 13 bytes per operation, 12 are the hashes of the id and of the operation. Shorter ones would raise the rate of false matches, to save about 1% of the node's disk. |

Expiry is part of the replicated state, so the shorter length is version 2 of a log entry: see [rolling-upgrade.md](rolling-upgrade.md).

## Long runs

`bench --nodes 3 --mix churn --rate 11000 --duration 25m30s --recall-after-load` acknowledged 14,360,000 changes. That is 4.8
deletes and 7.2 new embeddings per record. Other jobs took most of the CPU in the first minutes, so 15% of writes were refused,
36 timed out, and the run does not count as a measure of speed.

| minutes from the start | changes/s | highest RSS, MiB | highest disk per node, MiB |
|---|---|---|---|
| 6-9 | 8,600 | 389 | 2,390 |
| 9-12 | 11,000 | 388 | 2,708 |
| 12-15 | 10,500 | 389 | 2,723 |
| 15-18 | 10,000 | 390 | 2,733 |
| 18-21 | 11,000 | 391 | 2,804 |
| 21-24 | 11,000 | 390 | 2,784 |
| 24-27 | 11,000 | 391 | 2,784 |

Saved results stayed between 134 and 153 MiB from minute 20. Unfiltered recall@10, the lowest class, was 0.9955 after the load
and 0.9925 at the end. There was no violation, and `verify` found no unreachable record.

An earlier run of 28 minutes at 10,000/s was starved for longer, with 27% refused. Disk stayed under 2,750 MiB and recall went from
0.9960 to 0.9945. But tombstones reached half of the record count while a node got a third of a core, and RSS rose from 379
to 435 MiB, where it stayed: the graph does not return memory.

## Records that exceed the index

After a restart with a lower limit no replica served, so admission refused the deletes that would have made room. A replica
now reports a pass that ran out of memory. If every responsive voter does, the leader admits writes that only delete. Edits
are refused too, because no index could show them within the lag bound.

Deletes alone are not always enough. Memory that held keywords never becomes rows or slots, so an index can stay full although
a new one would fit. A full index with over 1/64 of its budget in free keyword cells is therefore replaced.
