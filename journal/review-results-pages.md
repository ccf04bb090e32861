# Model review of lists, filters, facets, pages and groups

A model that wrote none of this code read it, and used it on local clusters. Figures are from a busy 32-core AMD EPYC, with data on tmpfs.

## Faults found

Each has a test that failed before its fix.

### A large filter exceeded the memory limit

A request above its largest reservation runs alone. That was safe while element counts bounded a JSON request, but `$or` multiplies them by 16, and lists by 64.
One count with 960,000 integers took its coordinator to 283 MiB and four other nodes to 169-181 MiB, at a limit of 128 MiB.

| option | verdict |
|---|---|
| Refuse what exceeds the node's budget | A request's validity would depend on the node, and small nodes would refuse filters of 0.3.0. |
| Limit a decoded JSON request to 32 MiB, as in gRPC | Chosen. It also covers writes of short list elements. |
| Limit a filter to 128,000 values, the most that 0.3.0 allowed | Chosen too, for the nodes that evaluate it. |

A full node of 128 MiB then peaked at 116 MiB under four clients with the largest filter. Most of their requests got `OVERLOADED`.

### Deletes of long lists exceeded the lag bound

A delete weighed 6, however many index entries it removed. The leader cannot know them in advance, so apply now adds their weight.
An entry's early end bounds what is in flight meanwhile. Counting a record's whole size would also slow price edits, whose lag was only 14 ms.

The builder's rate omitted list elements, although the leader counted them. It now counts those that the index added or removed.

Eight clients deleted all records of one node, ten at a time, in three alternating runs:

| records | highest lag before | after | duration before | after |
|---|---|---|---|---|
| 16,000 with 16 lists of 64 | 10.6-11.8 s | 3.1-3.4 s | 11.9-13.6 s | 10.7-13.9 s |
| 80,000 with 2 lists of 64 | 0.3-2.1 s | 0.4-1.4 s | 7.9-10.2 s | 7.4-8.1 s |

A first, unpaired run of the fix had a lag of 3.8 s in the first row, and took 12.6 s in the second.

### Writes behind a full entry starved

A command whose entry had already ended returned to its coordinator, which backed off and joined the end of the queue. After 3 s it failed as `UNAVAILABLE`,
also if its own record was small.

| option | verdict |
|---|---|
| Apply the first operation of every command | Thousands of commands share an entry, so memory is unbounded again. |
| Never defer small records | Listings with a few lists are not small, and each command would need another read. |
| The leader requeues the command in order of arrival | Chosen. The limit on the apply backlog then refuses the excess as `OVERLOADED`. |

For 15 s, 64 clients sent 100 patches at a time to records of 30 KB in one shard, and another wrote a small record. Three alternating runs:

| | before | after |
|---|---|---|
| `UNAVAILABLE` operations | 391-3,102 | 0 |
| applied patches | 35,300-58,300 | 33,800-48,000 |
| small write, median | 34-72 ms | 29-248 ms |
| small write, maximum | 1.5-3.1 s | 0.5-2.3 s |

An unpaired run of the fix applied 29,100, with a median of 542 ms. A small write now waits for the large ones that arrived before it.

### A new group hid an old one

A grouped search ended once as many groups were full as the field had keywords at its start. If an edit added a keyword meanwhile, the result was short by the
farthest group. The bound now ends with any change of the keywords.

## What held

| check | extent |
|---|---|
| Counts, facets, paged queries, and paged and grouped searches, against a naive oracle | About 1,600 random filters over HTTP, on 6 nodes with 3 replicas and 30,000 or 120,000 records. Embeddings were clustered, tight or 70% duplicates. Mean recall was at least 0.99 for each grouping. |
| The same after each step | Churn, a node down, `index drop` and `add`, a crash of all nodes, purges by random filters, growth to 9 nodes, a restore, and export and import in three formats |
| Exact answers about stable records during churn | A rolling upgrade from 0.3.0, then kills and pauses: 5,300 answers |
| Records of 30 lists of 64, and one of 30 KiB with the longest id | Concurrent reads, patches, the change feed, backup and import, within 90 of 192 MiB |
| An entry's early end, by reading | It depends only on the entry's version, its operations and the stored fields. Retries keep their ordinals, so order and saved results hold. Records of 0.3.0 have at most 17 KB of fields. |

## Left as it is

- Disk admission counts a patch's own bytes, not the record that it rewrites. Patches of 30 KB records took a full disk of 1 GiB from 54 to 43 MiB free, and deletes still worked.
- A deferred operation is logged again at each proposal.
- A batch is judged as if all its keywords were new, so a small node can refuse long lists of existing keywords as `CAPACITY_EXCEEDED`. Smaller batches pass.
- The oracle did not run through gRPC, nor during a forced split.
