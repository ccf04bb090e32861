# Returning the memory of deleted records

## Problem

Every off-heap array was charged to its high-water mark. Freed rows served only new rows, and freed keyword cells only new keywords. Checkpoints keep
row and slot numbers, so a restart did not help rows. A 128 MiB node was full at 33,000 records with 256-byte keywords. After a 90% purge
it refused records with 8-byte keywords before it had 49,500, although a new node holds 78,699 (`TestPurgedMemoryServesOtherKindsOfRecords`).

## Options

| option | result |
|---|---|
| Load the index again | In use for keywords until now, but only during a catch-up: all replicas become fragmented together, so none would serve. Removed. |
| Release the pages that are wholly free | Not built. Every tenth record survives on every page. |
| Build a second index and swap | Not built. A full node has no memory for it. |
| Move the highest items to the lowest free indexes, and shrink the arrays | Chosen. It needs no memory, and at most one move per freed item. |

## Design

`memory.Allocator` assigns rows, leaves, pages, keyword cells and the cells' blocks lowest first, as the graph did for slots. `Array.Shrink` keeps the
mapping, so a lock-free reader that follows a stale edge above the new end reads zeros, which mean a free slot.

| item | a move | readers |
|---|---|---|
| Row | Rewrites one entry in each ordered index | Walks find it in the edit log. A scan must count exactly, so it follows a list of the moves, which cannot overflow. |
| Keyword | Changes its ID in its rows, which the ordered index lists, and their tags | Predicates see a new epoch. While a frequent keyword's tags are updated, new searches do not use the cells. |
| Slot | Inserts the code again and deletes the source, because levels and the tree's order follow from slot numbers | See an edited embedding |
| Leaf, page, block | Changes one reference | Hold none between slices |
| Page of the store's directory | Fills each freed page at once | Are excluded |

A checkpoint is fuzzy, and right only because the changes made meanwhile are replayed. No log has the moves, so compaction pauses while one is written.
An item log's array may shrink: a load skips the versions above its end.

A compaction starts when it would add an eighth to the unassigned memory, and runs only without a backlog, or when a batch lacks memory.
So a half-empty node does not pay for the tombstones of each burst, and the reported free memory of an idle node is at most a ninth too low.

## Measurements

The node above now refills to 74,646 records with short keywords, and after another purge and an added field to 35,464 with long ones.

`go test ./internal/index -run '^$' -bench Compaction -benchtime 1x` deletes a random 90% of 1,000,000 records of 64 dimensions. One run, with 2 workers on a busy 32-core AMD EPYC VM:

| | before | after |
|---|---|---|
| Charged memory | 248 MiB | 30 MiB |
| Recall at 10 of the graph, beam of 64 | 0.997 | 1.000 |

The moves took 2.2 s without the last sweep, or 2.4 µs per deleted record. A slice took 2.1 ms at p99 and at most 4.1 ms.

## Limits

- A keyword's ID changes in all of its rows under one lock. That pause grows with its row count, and was not measured for millions of rows.
- The cells' centroids do not move. Their number follows the square root of the largest row count, and the capacity allows for them.
