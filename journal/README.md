# Journal

Each entry has a problem, the options that were tried with their figures, and the reason for the choice.

- [A builder that uses more cores](builder-pipeline.md)
- [A data directory with files from different times](mixed-files.md)
- [Admission control](admission.md)
- [Audit of durability, replication and the index](audit.md)
- [Backup and restore](backup.md)
- [Base store: an append-only log instead of Pebble](base-store.md)
- [Baseline](baseline.md)
- [Batching index queries in a large cluster](query-batching.md)
- [Keeping a batch together](batch-steps.md)
- [Blob streams and packed floats](blob-streams.md)
- [Catch-up and repair](repair.md)
- [Cells and the search planner](cells.md)
- [Change feed](change-feed.md)
- [Changing the log's meaning during a rolling upgrade](rolling-upgrade.md)
- [Checking a cluster whose faults come from outside](external-faults.md)
- [Checking every answer of a benchmark](benchmark-model.md)
- [Client retries, hedging and routing](client-retries.md)
- [Cluster metadata](metadata.md)
- [Codes for embeddings with unequal dimensions](extended-codes.md)
- [Credentials](security.md)
- [Design review](design-review.md)
- [Detecting a restored disk](restored-disks.md)
- [Deterministic simulation](simulation.md)
- [Disk growth, and an index that does not fit](disk-growth.md)
- [Facets](facets.md)
- [Failed syncs](failed-syncs.md)
- [Field indexes](field-indexes.md)
- [Filter planner](filter-planner.md)
- [Finding replicas that differ](replica-digests.md)
- [Graph repair and slot reuse](graph-repair.md)
- [Groups](groups.md)
- [Import, export and the Python client](import.md)
- [Incremental index checkpoints](incremental-checkpoints.md)
- [Independent check of the promises](independent-check.md)
- [Lists and disjunctions in the index](keyword-lists.md)
- [Lists and new filters at the interfaces](list-interfaces.md)
- [Model review of faults and upgrades before 0.4.0](upgrade-and-fault-review.md)
- [Index density](index-density.md)
- [Interleaving searches](interleaving.md)
- [Keeping expiry from deleting the wrong records](expiry-safety.md)
- [Large requests on a full node](memory-overshoot.md)
- [Large responses](large-responses.md)
- [Runs on 60 and 200 machines](large-runs.md)
- [Latency matrix](latency-matrix.md)
- [Latency of wide fan-outs](fan-out.md)
- [Library contracts](library-contracts.md)
- [Linking with code prefixes](prefix-links.md)
- [Model review of lists, filters, facets, pages and groups](review-results-pages.md)
- [Model review of replication, reads and search](review-replication-and-search.md)
- [Model review of restore, import, expiry and extended codes](review-commands-and-codes.md)
- [Neighbor hints](neighbor-hints.md)
- [One `--join` name for several nodes](join-names.md)
- [One disk budget, and what a node does on a full disk](disk-budget.md)
- [One index per node](one-index-per-node.md)
- [One owner for overload decisions](overload.md)
- [Online index changes](schema-changes.md)
- [Peer comparison](peer-comparison.md)
- [Peers that are slow, cut off or half connected](peer-faults.md)
- [Placement](placement.md)
- [Purge jobs](purge-jobs.md)
- [Recovering from a lost majority](lost-majority.md)
- [Replicas that skip a split](skipped-splits.md)
- [Request memory at the HTTP and gRPC servers](request-memory.md)
- [Restart time](restart.md)
- [Returning the memory of deleted records](index-compaction.md)
- [Review of the earlier reviews' fixes](review-of-fixes.md)
- [Review of the defaults](defaults.md)
- [Review of the fixes for lost acknowledged data](review-acknowledged-data.md)
- [Review of the parallel write path, and variants of earlier faults](review-parallel-write-path.md)
- [Review of the storage code and of index compaction](review-storage.md)
- [Search pages](search-pages.md)
- [Separating a replica's decisions from its I/O](replica-and-host.md)
- [Shorter codes at 768 dimensions](short-codes.md)
- [Slow nodes](slow-nodes.md)
- [Small changes to large records](large-records.md)
- [Sweeps of few tombstones](local-sweeps.md)
- [Testing the promises under faults](fault-testing.md)
- [Tests that failed under CPU starvation](flaky-tests.md)
- [The Raft library](raft-library.md)
- [The Raft log and its driver](raft-log.md)
- [Limiting writes by the delay of reads](read-delay.md)
- [The cost of an idle node](idle-cost.md)
- [The cost of the request path](request-path.md)
- [The lag bound on reads](lag-bound.md)
- [Upserts](upserts.md)
- [Validating index candidates at the coordinator](query-validation.md)
- [Vector codes and kernels](vector-kernels.md)
- [What the builder's one writer does in a turn](builder-turns.md)
- [Where slow requests wait](tail-latency.md)
- [Write throughput of one node](write-throughput.md)
