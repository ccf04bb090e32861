# Model test of the new writes, embeddings, text and boosts

A model that wrote none of this code tested the promises of the manual on node processes, on builds from 2a8072b5 to 5e07427e.
Its driver compared HTTP responses with a model of its own. The driver is not in the repository.

## Scenarios

| promises | scenario | result |
|---|---|---|
| Source versions, increments under retries, jobs, named embeddings, the feed's partitions, new keys and `with_existing` | 4 runs with 576,000 operations, 28% of them outdated, and 134 drops and additions of one name. Nodes were killed, paused, emptied, added and decommissioned, and shards split. A restore and imports of all three formats followed. | Every result, record and change matched. |
| An update patches each match once. Deleted ids last for the retention. | 54 updates of 60,000 records through kills, pauses, splits and cancellations, beside 24,510 increments, with a retention of 40 s | 2,948,818 changes, none twice. No marker expired before 40.3 s. |
| Text matches, corrections, prefixes, pages, groups, counts, facets, fusion and equal scores | 623 random requests on 8,000 records, also after a backfill during splits and kills | All matched. A suggestion never repeats a typed word. |
| The old text index answers | 48 random settings with kills and pauses, during 9,555 pages and 7,950 strong reads of new words | No page repeated or skipped a record, and every count was exact. |
| Boosts | 658 random sets, with extreme values, for text and three metrics | Scores and exact orders matched. Recall was 0.999. |
| Backups | 10 schema or source version changes during a backup and before `--resume`, and 7 with the client of 0.5.0 | Each was refused, or restored without a value of a dropped embedding. |
| Upgrade | Rolled from 0.5.0 on 3 and 6 nodes, back, and forward again to the finalization | One missing gate, below. |
| Recovery, full nodes, limits | `recover` from one node; 128 MiB nodes full of text; records at every size limit through the feed, a restore and exports | Nothing was lost. The peak memory was 114 MiB. |
| Clients | Writes of read, projected and fed records with Python; `put`, `import` and `restore` of 0.5.0 | Nothing was erased. |
| Purge limits, dialects, tracing | Boundary values; 4,500 random PostgreSQL rows; a collector that stalls | As documented. |

## Findings

| finding | state |
|---|---|
| `$embedding` had no version gate. In a mixed cluster, queries got `UNAVAILABLE`, and a purge with it never ended. | Fixed in f888c2f3. |
| A text field refused `exists`. | Fixed in db1b2798. |
| With a language and over 50,000 records on a node, a restart changed the hits of 17 of 300 searches with typos. | Fixed in ef28e4a1, with which none changed. |
| A node that missed a drop and an addition refuses valid requests. | Fixed as [R221](bugs/R221-stale-node-refuses-added-embedding.md). |

These are not covered by a promise, and are unchanged:

- An export that runs while a name is dropped and added again has values of both embeddings in one column, without a warning.
- A node that resumes from a pause briefly searches without the synonyms that were set meanwhile, also with strong consistency.
- `import` rejects the output of `--with-fields` for its `$partial` key.
- An export by the client of 0.5.0 omits named embeddings and source versions without a warning.
- With a language and 50,000 records or more, an edit that changes no stem keeps the former words for corrections and suggestions, until a term changes. That follows from reading ef28e4a1.
- With a language and 100,000 stems, 1 to 3 of 150 one-edit typos of a rare word form find nothing, as the manual's limit on samples allows.

## A wrong model

Two further runs of the first scenario, with 339,000 operations, had five ids with an unexpected change. Three traced runs with more pauses had four more. In each of those four, an attempt had timed out,
its retry had answered `NOT_FOUND`, and the first attempt applied later, once the record existed. The guarantees allow that: an unknown outcome stays unknown
until a retry *succeeds*. The model had taken `NOT_FOUND` as final. The first five were not traced.

## Not tried

Power losses, full disks, network partitions, S3, TLS, more than 150,000 records or 7 nodes, a rolling upgrade under load, and gRPC other than through the command line.
