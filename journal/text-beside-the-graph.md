# Text beside the graph's inserts

Hardware: a 32-vCPU AMD EPYC virtual machine (family 26) that other programs kept at a load average of 25 to 70, unless a figure says otherwise.

## Problem

[A study of a burst](conversion-pace.md#problem) found the builder's stages running one after the other, and three faults of the text index:

1. The loop that analyzes texts set no number of workers, so it ran on one goroutine. So did the merges, after each batch.
2. An unfinished merge counted as a sweep in progress. The graph was then swept for a few thousand tombstones instead of 5% of its rows, which took 15% of the builder's time.
3. Leaders charge text by its bytes, but the meter counts postings, of which ordinary text has one for 7.6 bytes. So the window of text fills first.

[Word terms](words-in-the-text-index.md) had also made the indexing of English text 40% costlier.

## The batch

The texts of a whole batch are now analyzed at its start, on all workers, while the graph inserts. Its merges run beside the next batch, or in the builder's spare time.
A batch merges by itself only if the garbage is above 5.25%, for which no memory is set aside.

The meter gets the sum of the workers' times, without their waits for the dictionary. The wall time would have raised the window by up to the number of workers,
but a text of only new terms is serial under the dictionary's lock, and would then have exceeded the lag bound.

The third fault stays. [Metering postings as bytes](text-on-nodes.md#the-window-of-text-work) is what keeps the densest texts within the lag bound, and windows four times as large did not stop the refusals.
A leader could charge an upper bound on the postings instead, from a count of the words. That was not built.

| closed-loop load of 768 dimensions with text, on 12 cores, one run each | creates a second | CPU µs per create |
|---|---|---|
| 700,000 records: before, after | 23,400, 36,500 | 187, 177 |
| 4,500,000 records on an idle machine of family 25, at the same time: 0.6.0, after | 18,600, 29,800 | 276, 275 |

## CPU time

    go test ./internal/index/textindex -run - -bench Lifecycle -benchtime 1x -text.data WANDS -text.listings 200000 -text.turnovers 1

Old and new ran at the same time. Cells are the CPU µs of a change with its merges, before and after.

| changes so far | create | edit |
|---|---|---|
| A merge passes its sources' references to its result, and releases only those of the dropped postings. Terms are sorted by buckets. | 27.5, 26.3 | 38.0, 31.9 |
| The terms that miss the dictionary's cache are searched together, a step of each at a time. | 28.7, 24.0 and 26.0, 22.4 | 41.2, 33.3 and 34.3, 29.3 |

That is 14% to 19% less, so word terms now cost about 18% instead of 40%. The rest is flat: the stem cache's miss for each distinct word of a segment, and the lists themselves.
The dictionary's cache also grows with the budget now, up to 262,144 terms from 2 GiB on. The benchmark's budget is too small to show that, and it was not timed alone.

**Failed:** finding a term's ID in its page with `bytes.Index` instead of a walk of the entries. A checkpoint took as long as before, probably because it waits for the page itself.

## What still idles

These are ms of each second in a closed-loop load of 600,000 x 768 with text on 12 cores, from timers. About 7 cores were busy.

| stage | ms |
|---|---|
| Inserts into the graph, in chunks of about 400, each with three parallel loops | 710 |
| Waiting for the analysis of texts | 3 |
| The end of a batch: its last rows and cells, and the read of the next batch | 160 |
| Finding the rows, and computing the spare slots | 35 |
| Checkpoints and merges between batches | 35 |

The read of the next batch took 8 ms, and began 3.5 ms before the end.

These loads of 3,000,000 x 64 without text ran at the same time on 8 cores each of the idle machine, three times, with the cores rotated.

| variant | creates a second | verdict |
|---|---|---|
| as it is | 60,700, 67,000, 65,500 | |
| The read begins with the last quarter of the batch (6623cc35). | 59,000, 66,000, 64,600 | Removed. It was not timed at 768 dimensions. |
| That, with 8 workers instead of 6, and chunks of a quarter of the remaining writes | 64,900, 71,400, 68,200 | Not adopted. It gains 4% to 7%, and its cost to [the latency of searches](tail-latency.md) was not measured. |

Each chunk still ends with a wait for its slowest worker, which is long on a virtual machine whose processors are descheduled. One loop over the whole batch,
whose finished prefix the row writer follows, would remove that. It was not built: hinted inserts, the choice of anchors and the length of prefixes all rely on the chunks' ends.
