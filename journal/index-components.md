# One interface for every kind of index

## Problem

In release 0.5.0, `index.Index` used its one graph in 19 files and its cells in 10. Writes, checkpoints, compaction, the capacity and verification all named them,
so a second embedding or a text index would have had to repeat each of those paths.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| Granularity | One call per chunk or slice of writes | A call per slot took 52 to 452 ns per distance in a prototype, against 7 to 104 for a call per batch. |
| Fields | They implement `Structure` (memory, tasks, verification), and the index writes them itself. | As a `Component` they would need a `Publish` that cannot fail, and so a reservation for every keyword and index leaf. They also allocate the rows. |
| Reads | `UseComponent` passes the concrete type. | A common `Search` interface. Vectors and text share the reader and the top-k, but no request or score. |
| Saving a row's slot | A number per component inside the row's item | A log of links per component. Its items and the rows' are copied at different moments, so a reused row could load another key's embedding unless each item repeated the 16-byte key. |
| The manifest | 0.5.0's bytes while the default embedding is the only component, and sections otherwise | A flag from the version gate. A schema gains components only after finalization, so the flag would decide nothing. |
| Dropping a component during a read | It follows the writes until its last read ends. | Waiting for the reads would stall the writer. Failing them needs a check in every slice of every kind. |
| An incomplete backfill | A flag in the component's section, with the cursor of the field backfill | Omitting the component from checkpoints would restart its backfill after each crash. |

Only the first alternative was measured. The others were rejected by reasoning.

`RowStateHolder.GetRowState` is the one call per row. It runs only in checkpoints, which already encode each row through a callback.

## Cost

Release 0.5.0 against the index with vectors as a component, on 200,000 listings of 64 dimensions, from one checkpoint that 0.5.0 wrote.
The machine was a busy 32-core AMD EPYC. Each ratio is the new CPU time divided by the old one.

| benchmark | 0.5.0, median | ratios of four pairs |
|---|---|---|
| `BenchmarkChurn`, `churn`, 1 worker | 18.1 µs per change | 0.996, 0.973, 0.999, 1.003 |
| `marketplace`, 1 worker | 6.05 µs | 0.987, 0.992, 1.002, 1.038 |
| `marketplace`, batches of 64 | 10.8 µs | 1.010, 1.010, 1.029, 1.013 |
| `marketplace`, 4 workers on 3 cores | 6.00 µs | 0.937, 1.217, 0.910, 0.997 |
| `BenchmarkWorkload/mix`, 25,000 searches with the load | 12.8 s | 1.009, 1.013, 1.013, 1.009 |
| `BenchmarkWorkload/query`, 100,000 with the load | 7.3 s | 1.021, 0.989, 1.003, 1.000 |

Runs on separate cores could not show 3%: one binary took from 13.9 to 19.0 µs per change. The two binaries of each pair above ran at the same time on the
same cores, so that both met the same interference. That does not help with several workers, whose row is still noisy.
Three further pairs, on a quieter machine and after changes had gained their list of parts, gave ratios from 0.990 to 1.016 in all six benchmarks.

## What went wrong

- `Reserve` grew the list of slots to length 0 for a slice without embeddings. A packed array charges a page even then, and two tests that fill their budget to the last page failed.
- The field backfill skips a row that is behind its record, because the pending change brings all fields. That is wrong for parts: a pending price edit brings none.
- The builder alternates sweeps and attempts while a batch lacks slots. If a second component fails after the first has prepared, each attempt leaves new tombstones,
  and that loop would not end. Such an error now counts as a failed row write, for which the builder does not repeat sweeps.
- The shared suite passed on its first run, so 11 faults were planted. It missed three. It now also fails a write in the middle of a slice, and loads a checkpoint from
  before a repeated backfill, which catches two of them. It still passes without the check of a slot's generation, perhaps because a checkpoint omits the slots that are reused while it runs.
