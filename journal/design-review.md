# Design review

A model that wrote none of the code followed one write, one delete and one search through it. `docs/architecture.md` lists the
functions of each path. The model read the product code of the coordinator, data service, state machine, store, index and node, with
their supporting packages, and the parts of `routing`, `shard` and `builder` on the three paths. It did not read the Raft driver, the
transport or the protocol edges. Those, and the tests, got only the automatic checks below and a partial review of names.

## The three traces

Each path crosses the packages in the documented order, and no import points upward.

| trace | finding | change |
|---|---|---|
| Write | `store.NewView` returned an error that was always nil, which four functions of the state machine handled. | Removed. |
| Write | The coordinator reserved request memory in two ways, and the data service had two copies of two checks. | One of each. |
| Write | `dataservice/write.go` also held the proposal functions of purges, splits and restores. | `propose.go`. |
| Delete | A delete shares the write's path, and a purge joins it at `deleteRow`. | None needed. |
| Delete | The comments that list the writer methods of the index and the graph omitted `ReclaimUntil`, among others. | Corrected. |
| Search | The scratch memory of a scan was in no budget, so legal requests **broke the memory cap**. | See below. |
| Search | A key read, as for `like_id`, decoded each record twice. | Once. A search result is still decoded again, which keeps a hit at under half the size. |
| Search | `index/traversal.go` held both the cost model and the traversal, and `coordinator/read.go` both the base read and two handlers. | Divided. |

Off these paths, cursor checksums, checkpoint blocks and the validation of `limit` were each written twice.
`EstimateFieldBytes` subtracted the sizes of two dummy tables, and is now one term of the table's estimate.

## Scratch memory of scans

The known gap was a parallel scan's extra goroutines. But no scan reserved memory: only their number was limited, and that
number grows with the processors, not with `--memory-limit`. Each goroutine compiles its own filter, at 200 to 400 bytes per listed value.

Three 128 MiB nodes with `GOMAXPROCS=32` and one replica held 200,000 records. 192 closed-loop gRPC clients sent exact searches, and
then counts, for 5 s each, with `not_in` lists of 1,000 values on four fields. The versions ran alternately, three times each, on 16
heavily shared cores of an AMD EPYC VM.

| | before | with the scan budget |
|---|---|---|
| Peak RSS of the nine processes | 174 to 200 MiB | 103 to 118 MiB |
| Such searches completed | 94 to 102 | 18 to 33 |
| Such counts completed | 137 to 249 | 40 to 70 |
| Unfiltered searches completed in 5 s, with none refused | 3,744 to 5,280 | 3,381 to 5,006 |

The cost is that a small node runs such scans one at a time. With lists on 64 fields, one scan needs more than the whole budget and runs
alone: 24 clients took nodes with 30,000 records to at most 103 MiB.

A reservation costs about 0.1 µs. An unfiltered count took 0.72 to 0.74 µs before and 0.77 to 0.97 µs after, and a sorted
query 57 to 63 µs and 50 to 69 µs. `TestReadsReserveTheirScratchMemory` compares the live heap with the reservation, which was 1.4 to 3.7
times as large. It fails without either the reservation of a read or that of its extra goroutines.

Two other designs were rejected by reasoning:

- A static bound would have to allow the largest filter on each of 48 goroutines, which exceeds a small node's heap.
- The request budget is held by the coordinators that wait for the scans, so a full budget would refuse the work that frees it.

## Automatic checks of the whole tree

| check | result |
|---|---|
| `deadcode`, and declarations that only tests use | `index.ErrNotIndexed`, now removed. The rest is the Go client's public interface, the fault build, test support and `record.NewKeyword`. |
| Runs of six equal lines | Apart from generated code and assembly, the longest are one-line forwarding methods, imports and constants. |
| Longest Go file and function, outside generated code and tests | 342 lines in `hnsw/traversal.go`; 53 lines in `fieldindex.rebalanceLeaves`. |
| Largest structs | 21 to 23 fields in `multiraft.Host`, `multiraft.Group` and `node.node`, apart from lists of commands and flags. |

## Left

- The graph's one large traversal, of up to 5 MiB, is bounded by a lock instead of the scan budget.
- A parallel scan's extra goroutines do not count toward the limit on concurrent scans.
- "Slot" means a graph node in `hnsw` and a segment number in `datalog`. "Row" means a record in `index` and an edge list in `hnsw`.
- `hnsw` and `fieldindex` each have a bitset, one atomic and one not, and the five-line `convertToInt`.
