# Journal

Each entry has a problem, the options that were tried with their figures, and the reason for the choice.
Its figures are from the time of that decision. [Performance](../docs/reference/performance.md) has the current ones.

## Replication and membership

- [The Raft library](raft-library.md)
- [The Raft log and its driver](raft-log.md)
- [Separating a replica's decisions from its I/O](replica-and-host.md)
- [Cluster metadata](metadata.md)
- [Placement](placement.md)
- [Moving a replica in one joint configuration](joint-configurations.md)
- [Catch-up and repair](repair.md)
- [The loss and return of a zone](zone-recovery.md)
- [Replicas that skip a split](skipped-splits.md)
- [One `--join` name for several nodes](join-names.md)
- [Changing the log's meaning during a rolling upgrade](rolling-upgrade.md)
- [One cluster version, and only adjacent releases together](version-gate.md)
- [Peers that are slow, cut off or half connected](peer-faults.md)
- [Slow nodes](slow-nodes.md)
- [Measuring slowness by time](slowness-by-time.md)
- [The first seconds of a slow machine](onset-of-slowness.md)
- [Replicas that cannot catch up](lagging-replicas.md)
- [The first milliseconds after a leader crashes](crash-failover.md)

## Lost and damaged data

- [Detecting a restored disk](restored-disks.md)
- [Confirming every start](confirmed-starts.md)
- [An epoch for each leadership](leadership-epochs.md)
- [A data directory with files from different times](mixed-files.md)
- [Failed syncs](failed-syncs.md)
- [Finding replicas that differ](replica-digests.md)
- [Recovering from a lost majority](lost-majority.md)
- [Planning a recovery by key range](recovery-by-key-range.md)
- [Lost nodes and recovered copies](lost-nodes-and-copies.md)
- [Declared identity: `recover`, `fork` and `--moved-from`](declared-identity.md)
- [Changes of identity that no operator has asked for](unattended-identity-changes.md)
- [Independent check of restarts, copies and recovery](identity-check.md)
- [Keeping expiry from deleting the wrong records](expiry-safety.md)
- [One time source for expiry](expiry-time-source.md)
- [Limits on a purge](purge-limits.md)

## Storage

- [One record format for text, named embeddings and new field types](record-format.md)
- [Locations and orders with several keys](geo-points.md)
- [Base store: an append-only log instead of Pebble](base-store.md)
- [Blob streams and packed floats](blob-streams.md)
- [Writing an embedding once](write-once.md)
- [Disk growth, and an index that does not fit](disk-growth.md)
- [One disk budget, and what a node does on a full disk](disk-budget.md)
- [Incremental index checkpoints](incremental-checkpoints.md)
- [Restart time](restart.md)
- [Shipping an index to a successor](index-shipping.md)

## Building the index

- [One index per node](one-index-per-node.md)
- [What the builder's one writer does in a turn](builder-turns.md)
- [A builder that uses more cores](builder-pipeline.md)
- [One interface for every kind of index](index-components.md)
- [Adding and dropping embeddings online](named-embeddings.md)
- [One owner each for the builder's time, the index's memory and a write's cost](builder-scheduler.md)
- [Write throughput of one node](write-throughput.md)
- [Combining the calls of concurrent writes](combined-writes.md)
- [Two limits of the clients that follow from the retention of keys](client-limits-from-key-retention.md)
- [Linking with code prefixes](prefix-links.md)
- [Neighbor hints](neighbor-hints.md)
- [Graph repair and slot reuse](graph-repair.md)
- [A cheaper sweep, and where a loading builder waits](repair-cost.md)
- [The end of a batch, and the cost of a change](builder-overlap.md)
- [A graph of one embedding in 16](sampled-graph.md)
- [Sweeps of few tombstones](local-sweeps.md)
- [Index density](index-density.md)
- [Returning the memory of deleted records](index-compaction.md)

## Searches and queries

- [Validating index candidates at the coordinator](query-validation.md)
- [A read barrier in one round trip to the faster peer](quorum-reads.md)
- [Reads of several steps beside edits](reads-beside-edits.md)
- [Hybrid ranks beyond the greatest depth](hybrid-ranks-beyond-the-depth.md)
- [The lag bound on reads](lag-bound.md)
- [Field indexes](field-indexes.md)
- [Lists and disjunctions in the index](keyword-lists.md)
- [Filter planner](filter-planner.md)
- [Cells and the search planner](cells.md)
- [The cost of a vector search](search-cost.md)
- [The ranking of cells at 64 dimensions](ranking-at-64-dimensions.md)
- [Recall in production](live-recall.md)
- [Vector codes and kernels](vector-kernels.md)
- [Shorter codes at 768 dimensions](short-codes.md)
- [4-bit codes against immutable anchors](anchored-codes.md)
- [A conversion that yields to a burst](conversion-pace.md)
- [Searches among nearly equal embeddings](near-copies.md)
- [Codes for embeddings with unequal dimensions](extended-codes.md)
- [Interleaving searches](interleaving.md)
- [Facets](facets.md)
- [Search pages](search-pages.md)
- [Groups](groups.md)
- [The slow log, traces, and the resident size of the executable](tracing.md)
- [Terms, scores and the expansion of a query](text-analysis.md)
- [Words in the text index, and version 2 of the analyzers](words-in-the-text-index.md)
- [Text beside the graph's inserts](text-beside-the-graph.md)
- [The text index](text-index.md)
- [The size of the text index in another order](text-index-size.md)
- [Reads and checkpoints of a changing text index](text-concurrency.md)
- [Text search on a node](text-on-nodes.md)
- [One pipeline for text, vector and hybrid searches](search-pipeline.md)
- [Boosts inside each node's search](boosts.md)
- [The same term statistics at every node](term-statistics.md)
- [Counts and facets from a sample](sampled-counts.md)
- [Counts, facets and pages against their rooflines](dense-counts.md)

## Overload and memory

- [Admission control](admission.md)
- [One queue for admission, and reports on demand](admission-queue.md)
- [A window of their own for plain embeddings](plain-embeddings.md)
- [The main job against 0.5.0 and the first working version](main-job.md)
- [Search latency in a write burst](burst-latency.md)
- [Limiting writes for a replica that is behind](catch-up-limit.md)
- [One owner for overload decisions](overload.md)
- [Limiting writes by the delay of reads](read-delay.md)
- [Which refusals a minority may cause](minority-limits.md)
- [Purge jobs](purge-jobs.md)
- [Request memory at the HTTP and gRPC servers](request-memory.md)
- [Large requests on a full node](memory-overshoot.md)
- [Small changes to large records](large-records.md)
- [Large responses](large-responses.md)

## Latency and large clusters

- [The cost of the request path](request-path.md)
- [Where slow requests wait](tail-latency.md)
- [Latency matrix](latency-matrix.md)
- [The cost of an idle node](idle-cost.md)
- [The memory and processor time of a replica](replica-memory.md)
- [Latency of wide fan-outs](fan-out.md)
- [Choosing replicas, and hedging early](hedging.md)
- [One saturated copyset](saturated-copyset.md)
- [Classes of queries, and shedding in the client](query-classes.md)
- [Uneven and excessive traffic](hard-traffic.md)
- [Attaching records to scans](attached-records.md)
- [Batching index queries in a large cluster](query-batching.md)
- [Keeping a batch together](batch-steps.md)
- [Forwarding queries to the batching coordinator](query-forwarding.md)
- [One message per node and step of a batch](batch-messages.md)
- [Turns that follow the load](turns-by-load.md)
- [TCP acknowledgments of Raft frames](raft-acks.md)
- [Runs on 60 and 200 machines](large-runs.md)
- [60 and 200 nodes as processes of one machine](many-processes.md)
- [The whole job on 60 machines](sixty-machines.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Study: where a search's time goes on real machines](study-search-latency.md)
- [One node with its share of the whole job](full-node.md)

## Interfaces

- [Client retries, hedging and routing](client-retries.md)
- [One retry state machine, and the retry budget](retry-state-machine.md)
- [Import, export and the Python client](import.md)
- [An import equals one import for each row](import-rows-in-order.md)
- [Defaults of import that could lose data](import-defaults.md)
- [The structure of the manual](manual.md)
- [Upserts](upserts.md)
- [Source versions and delete markers](source-versions.md)
- [Increments and updates by filter](updates.md)
- [Lists and new filters at the interfaces](list-interfaces.md)
- [Backup and restore](backup.md)
- [Two backups to one S3 location](backup-exclusion.md)
- [The whole schema for backup, restore, import and export](whole-schema-for-tools.md)
- [Change feed](change-feed.md)
- [What the search console claims](search-console.md)
- [Online index changes](schema-changes.md)
- [How a node learns that its schema is outdated](schema-announcements.md)
- [Credentials](security.md)
- [Review of the defaults](defaults.md)
- [Defaults and stated limits that can lose data or answer wrongly](remaining-defaults.md)

## Studies before 0.6.0

- [Where a write's time went](study-write-path.md)
- [Where a search's time went](study-read-path.md)
- [Ordinary failures of a fleet](study-fleet-failures.md)
- [What had become hard to change](study-structure.md)

## Tests and benchmarks

- [Baseline](baseline.md)
- [Checking every answer of a benchmark](benchmark-model.md)
- [Peer comparison](peer-comparison.md)
- [0.4.0 against earlier releases](release-timing.md)
- [Redis, pgvector, faiss and Lucene](peer-servers.md)
- [Figures of 0.4.0](figures-of-0.4.0.md)
- [Figures of earlier releases](earlier-figures.md)
- [Testing the promises under faults](fault-testing.md)
- [Checking a cluster whose faults come from outside](external-faults.md)
- [Deterministic simulation](simulation.md)
- [Tests that failed under CPU starvation](flaky-tests.md)
- [The fixture and the test tiers of 0.6.0](release-0.6.0.md)
- [The checks before release 0.7.0](release-0.7.0.md)

## Model reviews

- [Design review](design-review.md)
- [Audit of durability, replication and the index](audit.md)
- [Library contracts](library-contracts.md)
- [Independent check of the promises](independent-check.md)
- [Model review of faults and upgrades before 0.4.0](upgrade-and-fault-review.md)
- [Model review of the promises of 0.4.0](release-check.md)
- [Review of the fixes for lost acknowledged data](review-acknowledged-data.md)
- [Model review of restore, import, expiry and extended codes](review-commands-and-codes.md)
- [Model review of the earlier reviews' fixes](review-of-fixes.md)
- [Model review of the parallel write path](review-parallel-write-path.md)
- [Model review of replication, reads and search](review-replication-and-search.md)
- [Model review of lists, filters, facets, pages and groups](review-results-pages.md)
- [Review of the storage code and of index compaction](review-storage.md)
- [Recorded and suspected faults without a test](open-suspicions.md)
- [Leads on lag and memory that did not reproduce](lag-leads.md)
- [A scrape under overload](scrape-under-overload.md)
- [Two leads that did not reproduce: EIO in a compaction, and a stale schema](leads-result-compaction-and-stale-schema.md)
- [What the fixes after 0.4.0 cost together](cost-of-fixes.md)
- [Review of the changes to the fault tests](review-of-fault-tests.md)
- [What the epochs, the record format and the components cost together](cost-of-restructuring.md)
- [What the fixes after 0.6.0 cost together](cost-of-fixes-after-0.6.0.md)
- [What the work on latency costs](cost-of-speed-after-0.6.0.md)
- [Model review of the fault tests replaced after 0.5.0](review-of-replaced-tests.md)
- [Model review of the tests changed with shared blobs, batch messages and 4-bit codes](review-of-changed-tests.md)
- [Model review of the tests changed with quorum reads, turns by load and hedges](review-of-speed-tests.md)
- [Model review of the tests changed after the work on speed](review-of-tests-after-the-speed-work.md)
- [The weakened tests U70 to U85, and U92](weakened-tests.md)
- [Model review of the tests changed before release 0.7.0](review-of-tests-for-0.7.0.md)
- [Model test of the new writes, embeddings, text and boosts](review-catalog-and-text.md)
- [Model test of zone faults, late attempts and planted bugs](review-zones-and-retries.md)
- [Model test of shared blobs, shipped indexes, forwarding and 4-bit codes](review-blobs-shipping-and-codes.md)
- [Model test of imports, counts, packed embeddings and recoveries](review-imports-counts-and-recovery.md)
- [Model test of release 0.6.0](review-release-0.6.0.md)

## Bugs

[bugs/](bugs/README.md) has an entry for each bug, with its cause and its fix.
