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

## Second review: commands, clients and protocol edges

Another model, which also wrote none of the code, read `cli`, `backup`, `transfer`, `grpcapi`, `inflight`, `metrics`, `workload`,
`localcluster` and the Python client. It read most of `client`, `httpapi` and `dashboard`, and parts of `bench`, `jsonapi` and `rowformat`.
A search for declarations without a reference found only public interfaces, interface methods and test support.

| finding | change |
|---|---|
| **Simultaneous backups to one location all succeeded, and only one was kept.** | The manifest is created exclusively. |
| `dev` counted directories to find a missing majority. It refused a cluster that a bad flag had kept from being created, and accepted two of three nodes with `--replicas 1`. | It reads the stored placement. |
| `workload` had its own copies of the client's value and condition constructors. | Removed. |
| `cli` checked `--concurrency` and printed summaries in two ways each, and `bench` built a `dev` command to call one method. | One of each. |
| `cli.go`, `input.go` and `output.go` in `cli`, `backup/create.go`, `transfer.go`, `export_file.go`, `inflight/limiter.go` and `localcluster/node.go` each had further jobs. | Divided. |
| The Python client scanned each response to choose between two JSON parsers. | Only the standard parser, which is exact. |

### Simultaneous backups

Four commands started together, 15 times on a directory and 15 times on SeaweedFS 4.18. Before, two to four succeeded in each
round. Now exactly one does, and it is the one that is stored. A directory uses a hard link, or `O_EXCL` where it has none, and S3 uses
`If-None-Match`. A retried write can collide with itself, so a collision is settled by the stored backup ID. A lock taken at the start
was not built, because an interrupted backup would leave it behind.

### JSON parsing in Python

CPU time of the client in µs, over three alternating runs against one node, with Python 3.11 on 16 heavily shared cores of an AMD EPYC VM:

| call | dimensions | orjson, which rounds | either parser | standard parser |
|---|---|---|---|---|
| `get` | 64 | 402-502 | 458-486 | 424-485 |
| `get` | 768 | 532-784 | 674-900 | 827-1,040 |
| `search`, `k` = 10 | 64 | 552-679 | 529-655 | 628-715 |
| `read` of 5,000, per record | 64 | 3.4-4.1 | 3.0-4.3 | 4.5-4.9 |
| the same with embeddings | 64 | 12-18 | 13-17 | 18-24 |
| the same with embeddings | 768 | 123-130 | 138-142 | 150-179 |

### Recovery procedures

The procedures of `docs/operations.md` ran on three local nodes. The product needed no change, but the text did.

| procedure | finding |
|---|---|
| A lost majority | Nodes that had all moved found each other only with a new `--join`. A restore into two emptied nodes timed out while the old third one ran. |
| A fenced replica | The text required a backup, which loses the writes since. Returning the restored node to its retired directory kept all 100 of them. |
| A retired directory | Returning worked on two and on three nodes, with the cause removed. After the emptied node had joined, the node set the data aside again. |

### Left by the second review

- `client/write.go` and `coordinator/write.go` both convert a put, patch or delete to an operation.
- `client/endpoint.go` holds the endpoint and the pool, and `httpapi/rpc_routes.go` the routes and their parsers.
- A Parquet export that is killed between its last two deletions leaves a partial file, which the next export asks the user to delete.
