# H1107: saved results stop deletes on an ext4 that root has filled

**Status:** fixed for a node that starts on such a disk. **Found by** a model tester. Release 0.6.0 fails at the first delete (H380).

**How it showed.** On an ext4 of 600 MiB, deletes with idempotency keys were `UNAVAILABLE` after about 15,000, with 19 of 22 MiB of the reserve left. With source versions, that took 2,000 to 3,600.

**Cause.** Pebble flushed a table or a blob file above a reserve file's 256 KiB. Its write waited for space, and meanwhile the node logs no entry.
From a reserve of 256 MiB on, its files have 4 MiB, which is twice the target size of a flushed table.

**Fix.** A node that starts while freed space is lost flushes tables of half a reserve file. After the failure above, a restart let all 24,000 deletes succeed (one run).

**Why the rest is open.** Pebble takes the size of its tables only when it opens.

| option | result |
|---|---|
| Always flush tables of 128 KiB | Built. All 24,000 deletes succeeded, with keys and with markers, and left 15 and 13 MiB (one run each). Undone: each table has a blob file that is never merged, so every node would have up to 16 times as many, and [R129](R129-saved-results-exhaust-descriptors.md) came from a smaller increase. |
| Postpone the flush | Not built. Commits stall after one more memtable, without an error. |
| Flush early in that state | Not built. The memtable may already exceed a reserve file when the state begins. |
| End tables through `SpanPolicyFunc` | Not built. It needs the distribution of the memtable's keys, which Pebble does not expose. |

**Tests.** `TestFlushedFilesStayNearTheirLimit`, and `h1107_saved_results_stop_deletes_on_a_root_filled_disk.py`, whose control restarts the node.

**Cost.** Such a node keeps its small tables until its next start.
