# Field indexes

## Problem

Each row needs a key lookup, key order, and an order on (value, key) for each field, in about 100 bytes
with four fields. A price edit should cost about 2 us at 1,000,000 rows. Memory must stay level under
churn and under monotonic values such as `expires_at`.

## Options

Only the last was built. The figures for the others are arithmetic, not measurements.

| design | bytes per row and index | cost of an insert |
|---|---|---|
| B+ tree of (value, key, row) | 28 / fill, so about 40 | one leaf |
| B+ tree of row numbers, sorted leaves | 4 / fill | about 7 dependent cache misses for the binary search, and more on ties |
| B+ tree of row numbers, **unsorted leaves** | 4 / fill | an append to one leaf |

Unsorted leaves cost readers little. A query puts its rows through a top-N selection anyway, and only
the two boundary leaves of an interval need comparisons.

## Design

- A leaf holds 128 four-byte entries. An overflow or underflow spreads four adjacent leaves over three,
  four or five, with one quickselect per new boundary. Every leaf keeps at least 84 entries, so memory
  has a bound for any workload, and `RecordCapacity` is computed from that bound.
- The bits of an entry that the row number does not need hold a fingerprint of the key. The key index
  therefore also serves lookups, which saves a hash table of about 6 bytes per row.
- Absent values are not indexed, so adding a field costs nothing until its backfill. A query reads the
  rows without a value from the key index.
- Keywords are chains of 32-byte cells with reference counts. One cell size cannot fragment.
- Lookups run in stages over 32 keys, so their cache misses overlap.
- Each index and dictionary has its own arrays, so dropping a field returns its memory to the budget.

## Measurements

`go test ./internal/index -run '^$' -bench 'Fields|Search'`, 1,000,000 rows, four fields, on a shared
32-core AMD EPYC VM at a load average of 18 to 39. Ranges cover two or three runs, which were not
alternated, so they are indicative only.

| measure | result |
|---|---|
| price edit, uniform keys, batches of 1,000 | 2.2-2.8 us |
| create with a rising `expires_at`, or delete of the oldest row, without the graph | 4.7-5.2 us |
| charged bytes per row, without embeddings | 99.6, and 99.7 after about 50,000 such creates and deletes |
| whole index with 64-dimension embeddings | 312 MiB |
| `RecordCapacity` at 64 dimensions, before keywords | 1,019,392 in 345 MiB; 1,065,943 in 380 MiB |
| writing a checkpoint to memory | 0.2-0.3 s |
| `Load` with 6 workers, key index built while parsing | 2.6-2.7 s |
| `Load` with 6 workers, all ordered indexes built while the graph is read (chosen) | 1.9 s, one run |

The leaves, versions and links have since become denser: see index-density.md.

## Wrong guess

The data itself is about 86 bytes per row: 24 for key and version, 24 for columns, 12 for links and about
26 for five ordered indexes. The rest of the 99.6 is the dictionary and, mostly, the 2 MiB steps in which
each array is charged. Many arrays cross a step just above 1,000,000 rows, which is why 35 MiB more adds
only 47,000 records there. Finer steps in `memory.Array` are the next gain. 1,500,000 records in 380 MiB
also need a smaller graph slot: at about 215 bytes, their slots alone take 332 MiB.

## Loading a checkpoint

`go test ./internal/index -run '^$' -bench Workload/load`: 1,000,000 listings from memory, 4 workers on 4 cores
of the shared VM. The steps are single runs at a load average of 35 to 50, each on top of the one before:

| change | time |
|---|---|
| one insert per row and index | 3.23 s |
| indexes built from sorted entries, with `slices.Sort` | 2.08 s |
| columns and graph blocks parsed in parallel, a radix sort, and the duplicate index rebuilt during validation (not measured apart) | 1.15 s |

Three alternated runs at a load average of about 55, with other jobs on the same cores, took 4.66, 5.03 and 4.00 s
before, and 2.32, 2.64 and 1.37 s after. The load needs about 2.5 s of CPU time.

The keys are sorted once. Each column then sorts integers that hold a value's leading bits and its rank by key,
so ties need no second look at the keys. Leaves get 108 entries. The sort is in place, and only two columns are
sorted at a time, which bounds the scratch memory at 20 bytes per row and 8 per dictionary cell. That memory is
outside the index's budget, and is unmapped before the load ends. The checkpoint's layout did not change.

Those times are from a version that filled every column on its own goroutine. That raced on the dictionaries' shared
pool of cells, which the race detector found. One goroutine now fills all keyword columns, and the load was not timed again.
