# Bugs

- [L1: full disks made a shard destroy two of its three replicas](L1-full-disks-destroy-replicas.md)
- [L2: a node that resumed after 14 minutes applied completed writes again](L2-late-writes.md)
- [L3: a retried `expiry set` applied again after `expiry clear`](L3-repeated-admin-requests.md)
- [L4: a client acknowledged writes that it had sent to another cluster](L4-client-writes-to-another-cluster.md)
- [L5: `recover` on a copy of one node destroyed the original cluster](L5-recover-on-a-copy.md)
- [L6: a new node that joined a copy deleted records in the original cluster](L6-new-node-in-a-copy.md)
- [L7: a restore repeated after `recover` reported success with 6% of the records](L7-restore-after-recover.md)
- [L8: a create that raced with a restore replaced the backup's record](L8-restore-raced-create.md)
- [L9: commands acted on a partitioned node's metadata](L9-stale-metadata.md)
- [L10: `--ignore-columns` did not apply to a JSON Lines export](L10-ignored-column-is-imported.md)
- [L11: in Python, a retry of only the failed operations applied them twice](L11-python-partial-retry.md)
- [L12: the command line altered its arguments](L12-invalid-utf8-arguments.md)
- [L13: a write-back erased the parts that were not read](L13-unread-parts.md)
- [L14: a node of 0.3.0 dropped parts of gRPC requests during an upgrade](L14-dropped-grpc-fields.md)
- [L15: a line of a payload was imported as a row](L15-payload-line-imported-as-row.md)
- [L16: import swapped columns and merged rows](L16-import-misreads-csv.md)
- [L17: `import --resume` after more than 10 minutes overwrote other clients' edits](L17-late-import-resume.md)
- [L18: `import --resume` after a failure at the end applied every row again](L18-import-checkpoint-removed.md)
- [L19: a flipped bit in the last synced Raft frame dropped acknowledged writes](L19-damaged-last-frame.md)
- [L20: a copy from just after `recover` confirmed itself](L20-single-voter-copy.md)
- [L21: a copy voted unconfirmed in a shard that it had gained later](L21-copy-without-replica.md)
- [L22: the metadata had fewer voters than `--replicas`](L22-metadata-voter-count.md)
- [L23: a backup of lists by the 0.3.0 command verified, but could not be restored](L23-old-backup-of-lists.md)
- [L24: the only replica with lost writes was erased if it returned late](L24-late-witness-is-erased.md)
- [L25: a node on a volume snapshot voted while its witness was down](L25-volume-snapshot-votes.md)
- [L26: after an interrupted `recover`, returning nodes deleted the last copies of lost writes](L26-interrupted-recover.md)
- [L27: a null `if_version` made a write unconditional](L27-null-if-version.md)
- [L28: importing a part of a table brought back deleted rows](L28-table-import-restores-deleted-rows.md)
- [L29: `changes --cursor-file` skipped changes after a power loss](L29-changes-output-not-synced.md)
- [L30: an export replaced a file that was created while it ran](L30-export-replaces-new-file.md)
- [L31: after `recover`, nodes that the survivor did not know kept serving](L31-recover-unknown-members.md)
- [L32: after the producer of a piped import failed, `--resume` applied every row again](L32-failed-producer.md)
- [L33: an import of a slow stream did not save its progress](L33-slow-stream-progress.md)
- [L34: after `recover`, a revived expiry schedule could not be cleared in time](L34-expiry-clear-after-recover.md)
- [L35: `restore --no-expiry` kept the schedule that an interrupted restore had set](L35-restore-no-expiry.md)
- [L36: a client switched to a copy that never held all its endpoints](L36-client-switches-to-a-copy.md)
- [L37: writes that waited for a hung tokens file were applied again](L37-hung-tokens-file.md)
- [L38: `recover` destroyed a last replica whose removal was pending](L38-pending-removal-after-recover.md)
- [L39: a node of 0.4.0 stored the feed's payload mark](L39-old-node-stores-feed-mark.md)
- [L40: a value was taken for the mark of an unread part](L40-value-taken-for-mark.md)
- [L41: a conditional put with an unread payload erased the embedding](L41-converted-put-erases-embedding.md)
- [L42: a line of a malformed object was imported as a row](L42-malformed-row-payload-line.md)
- [L43: a divided batch applied an operation after a failure on its id](L43-divided-batch-failure.md)
- [L44: an abandoned purge request started after its repeat was done](L44-abandoned-purge.md)
- [L45: a producer's error message discarded the checkpoint of a piped import](L45-producer-error-message.md)
- [L46: during an upgrade, the repair after `recover` destroyed the recovered replica](L46-recovered-replica-during-upgrade.md)
- [L47: a null in an ignored column erased the field of that name](L47-null-column-erases-field.md)
- [L48: a payload line was imported as a row after two objects on one line](L48-joined-objects-payload-line.md)
- [L49: purges evicted the keys of administrative requests](L49-purges-evict-request-keys.md)
- [L50: a truncated first row discarded the checkpoint of a piped import](L50-truncated-first-row.md)
- [L51: during an upgrade, a restart in the middle of `recover` destroyed the recovered replica](L51-restart-destroys-recovered-replica.md)
- [L52: a piped CSV stream that ended inside an id overwrote another record](L52-truncated-id.md)
- [L53: import discarded a payload if a later row of the batch had the unread mark](L53-unread-mark-in-import.md)
- [L54: import missed the header of an appended CSV file, and swapped columns](L54-later-header-missed.md)
- [L55: after a full disk, `changes` appended a change to a partial line](L55-partial-feed-line.md)
- [L56: `recover` from a copied directory repeated itself, until no backup could be restored](L56-recover-repeats-on-a-copy.md)
- [L57: after a return to copies of all directories, a later feed cursor skipped changes](L57-cursor-after-rollback.md)
- [L58: a resumed `--payload-columns` import restored a deleted record](L58-resumed-merge-applies-twice.md)
- [L59: after `recover`, lost nodes kept serving if they or the survivor had moved](L59-lost-nodes-serve-after-move.md)
- [L60: a repeated call retried past the retention of its key](L60-repeat-outlives-key.md)
- [L61: a restore in place by restic was taken for a `chown`](L61-restore-taken-for-chown.md)
- [L62: without the metadata group, import missed a concatenated header](L62-header-missed-without-metadata.md)
- [L63: `import --resume` with another `--mode` started a pipe over, and undid edits](L63-other-flags-restart-a-pipe.md)
- [L64: a retry that was cut inside the last row left the truncated value](L64-shorter-retry-truncates-row.md)
- [L65: import missed a joined header that ends with a delimiter, and stored a joined `sep=`](L65-joined-header-still-missed.md)
- [L66: `recover` on a copy that joined only itself made a healthy original lose its writes](L66-recovered-copy-retires-original.md)
- [L67: a restore that only deleted the newest Raft segment was not recognized](L67-restore-deletes-newest-segment.md)
- [L68: after slow clocks were corrected, a suspended schedule deleted records](L68-slow-clocks-bypass-expiry-check.md)
- [L69: `changes --cursor C --cursor-file F` did not write F on an idle cluster](L69-cursor-file-is-not-written.md)
- [L70: import took a later header with unknown columns for a row](L70-header-with-unknown-columns.md)
- [L71: after a return to copies from before the upgrade, versions repeated and a feed cursor skipped changes](L71-rollback-across-upgrade.md)
- [L72: a write that waited through a suspend of its coordinator had no deadline](L72-write-after-a-suspend.md)
- [L73: `restore --abort` left the backup's expiry schedule](L73-abort-keeps-schedule.md)
- [L74: lost nodes that had elected a leader ignored a moved survivor, and kept serving](L74-lost-leader-ignores-invitation.md)
- [L75: the invitation of a recovered copy made its originals set their data aside](L75-recovered-copy-invites-originals.md)
- [L76: DuckDB's null partition overwrites a field with the text `NULL`](L76-null-partition-becomes-keyword.md)
- [L77: the Python client drops fields of a dataclass payload](L77-python-drops-dataclass-fields.md)
- [L78: a restarted recovered copy retires the originals, although its own original ran after the copy](L78-restarted-copy-retires-originals.md)
- [L82: a long repeat of a Python write outlives its idempotency key](L82-long-python-repeat-outlives-key.md)
- [L83: a repaired copy retires the originals, although its own original ran after the copy](L83-repaired-copy-retires-originals.md)
- [L88: import skipped the rows of a partition such as `C#/.NET`](L88-partition-taken-for-hidden-directory.md)
- [L89: one cell without digits hides a later header](L89-repeated-header-hides-first.md)
- [L90: a replacement node in a recovered copy makes an original set its data aside](L90-replacement-in-copy-retires-original.md)
- [L91: a recovered copy that joins only itself retires its originals](L91-slow-copy-retires-originals.md)
- [L93: the Python client drops attributes of a dataclass that 0.4.0 stored](L93-python-drops-dataclass-attributes.md)
- [L95: a recovered copy retires its originals even after its repair](L95-repaired-copy-retires-originals.md)
- [L96: a second recovery of a copy retires the originals of the first](L96-second-recovery-retires-paused-originals.md)
- [L97: a node that was setting its data aside made its peers do so without any check](L97-retired-node-counts-as-survivor.md)
- [L98: slow clocks confirm a suspended schedule that never passed a check](L98-slow-clocks-confirm-suspended-schedule.md)
- [L99: one slow clock bypasses the check of a new expiry field](L99-one-slow-clock-bypasses-expiry-check.md)
- [L100: creation times written during the check confirmed an expiry field](L100-stale-check-time-confirms-creation-times.md)
- [L101: one slow clock backdated a successful expiry check](L101-one-slow-clock-backdates-expiry-check.md)
- [L102: lost nodes that an older disk does not know make the survivor set its data aside](L102-unknown-lost-nodes-stop-survivor.md)
- [L124: one fast clock backdated a successful expiry check](L124-one-fast-clock-backdates-expiry-check.md)
- [L130: `import --resume` repeats a row that was written separately, and undoes an edit](L130-resume-repeats-split-row.md)
- [L133: one slow clock backdates the checks of a confirmed expiry field](L133-slow-clock-backdates-later-checks.md)
- [W1: a count included an id twice](W1-count-twice.md)
- [W2: a resumed scan missed an edited record](W2-resumed-scan.md)
- [W3: a scan that resumed at another replica missed records](W3-scan-failover.md)
- [W4: reads succeeded on part of the data during a restore](W4-reads-during-restore.md)
- [W5: `recover` reused the ID of a lost field](W5-recover-reuses-field-id.md)
- [W6: nodes with one `--join` list formed two clusters](W6-two-clusters-from-one-join-list.md)
- [W7: one huge embedding made `dot` searches return no records](W7-huge-embedding.md)
- [W8: one large component of the query took recall to 0.19-0.40](W8-dominant-query-component.md)
- [W9: import stored wrong numbers from a DuckDB Parquet V2 file](W9-parquet-int32-deltas.md)
- [W10: import stored wrong keywords](W10-import-corrupts-keywords.md)
- [W11: the Python client stored missing values as data](W11-python-stores-missing-values.md)
- [W12: a read-modify-write in Python rounded the payload](W12-python-rounds-payloads.md)
- [W13: after `recover`, a canceled purge resumed, and ended as `done` with matches left](W13-canceled-purge-after-recover.md)
- [W14: retries and search cursors took two ids with one 64-bit hash for one](W14-colliding-ids.md)
- [W15: a reused idempotency key applied a different operation on the same id](W15-reused-idempotency-key.md)
- [W16: `missing_shards` omitted the children of splits](W16-missing-child-shards.md)
- [W17: a minority showed a wrong record total](W17-stale-record-total.md)
- [W18: the dashboard showed false values](W18-dashboard-values.md)
- [W19: recall was 0.41 if the query used only the records' small dimensions](W19-unequal-record-scales.md)
- [W20: the dry run of `recover` reported a paused survivor as current](W20-dry-run-after-pause.md)
- [W21: import misread three kinds of unusual files](W21-import-misreads-text.md)
- [W22: a restore that failed before its first record replaced every version when repeated](W22-restore-replaces-versions.md)
- [W23: a search for a rare, small component had a recall of 0.17](W23-ties-hide-rare-components.md)
- [W24: a second `recover` from an earlier directory repeated lost versions and cursors](W24-second-recover-repeats-versions.md)
- [W25: import stored a number that pandas had rounded as a keyword](W25-pandas-exponent-keywords.md)
- [W26: importing a Parquet export dropped the field `index_level_0`](W26-parquet-index-level-field.md)
- [W27: import misread PostgreSQL arrays whose elements start with an apostrophe](W27-postgresql-apostrophes.md)
- [W28: import stored the null marker of a database as a keyword](W28-null-marker-becomes-keyword.md)
- [W29: `--payload-columns price` moved `fields.price` out of the rows that had no `price`](W29-payload-column-moves-field.md)
- [W30: an unquoted delimiter shifted the columns of a CSV row](W30-extra-cell-shifts-columns.md)
- [W31: import stored NumPy's floats as keywords](W31-numpy-floats-become-keywords.md)
- [W32: after a crash, replicas that were known to differ answered again](W32-crash-forgets-corrected-digest.md)
- [W33: a part of a pipe's last value stayed in its record](W33-truncated-value-stays.md)
- [W34: import stored a list of joined floats as keywords](W34-joined-floats-become-keywords.md)
- [W35: Python sent a `timedelta64` without its unit](W35-python-duration-without-unit.md)
- [W36: a full feed page omitted unavailable shards](W36-full-page-omits-missing-shard.md)
- [W37: `changes --json` lost a payload's line breaks](W37-changes-json-loses-line-breaks.md)
- [W38: paused lost nodes ignored a moved survivor, and served stale reads](W38-paused-lost-nodes-ignore-survivor.md)
- [W39: an original that had set damaged data aside joined a recovered copy](W39-emptied-original-joins-copy.md)
- [W40: after a long string, an HTTP batch lost a later string's spaces](W40-batch-drops-white-space.md)
- [W41: paused lost nodes ignored a moved survivor whose `--join` had host names](W41-host-names-in-join-of-survivor.md)
- [W42: lost nodes of an earlier release keep serving after `recover` at a new address (open in those releases)](W42-old-lost-nodes-ignore-moved-survivor.md)
- [W43: paused lost nodes keep serving if a moved survivor's `--join` gains them only after `recover`](W43-paused-lost-nodes-ignore-late-join.md)
- [W44: full feed pages listed available shards as missing](W44-full-page-overloads-its-node.md)
- [W45: lost nodes keep serving if they return after each has a replacement](W45-replaced-lost-nodes-keep-serving.md)
- [W46: the fix of H107 made originals join a recovered copy whose `--join` named one of them](W46-originals-join-recovered-copy.md)
- [W47: a float in a partition's path becomes a keyword](W47-partition-float-becomes-keyword.md)
- [W48: the Python client stores a wrong `datetime.time`](W48-python-stores-wrong-time.md)
- [W49: import trims Unicode spaces from unquoted list elements](W49-list-element-loses-unicode-space.md)
- [W50: a query far from tightly grouped records had a recall@10 of 0.6](W50-distant-query-loses-recall.md)
- [W51: under `dot`, a few long embeddings lowered recall](W51-dot-search-misses-long-embeddings.md)
- [W52: `group_by` with a limit above 1 lost recall where the codes could not rank](W52-grouped-search-ignores-error-margin.md)
- [W53: in few dimensions, queries between clusters had a recall of 0.69 to 0.94](W53-query-between-clusters.md)
- [W54: import changed CRLF inside a quoted CSV cell to LF](W54-csv-cell-loses-carriage-return.md)
- [W55: the index of a TSV file became part of each id](W55-tsv-index-becomes-part-of-id.md)
- [W56: the index of an appended TSV file became part of each id](W56-appended-tsv-index-becomes-part-of-id.md)
- [W61: import split a list element at a line break between digits](W61-list-element-split-at-line-break.md)
- [W62: the Python client rounded a UTC offset](W62-python-rounds-utc-offset.md)
- [W63: import changed fastparquet's partition values](W63-fastparquet-partition-is-unescaped.md)
- [W64: a numeric or boolean partition becomes a string in the payload](W64-numeric-partition-becomes-string.md)
- [W65: lost nodes keep serving after a copied survivor's `--join` changes](W65-lost-nodes-serve-after-join-changes.md)
- [W66: lost nodes serve beside a moved survivor that has no leader](W66-lost-nodes-ignore-leaderless-moved-survivor.md)
- [W67: distances that float32 cannot tell apart gave wrong results, even with `exact`](W67-distances-beyond-float32.md)
- [W68: under `cosine`, a price in one dimension and an unrelated query gave a recall of 0.5 to 0.8](W68-cosine-with-price.md)
- [W69: a search of a small index missed a record by its own embedding](W69-small-index-misses-outlier.md)
- [W70: queries with a few dominant components had a recall of 0.84 to 0.90](W70-dominant-components-with-plain-codes.md)
- [W71: the Python client ignores an enumeration member's value](W71-python-ignores-enum-value.md)
- [W73: a Hive partition stays escaped for a file of fastparquet](W73-escaped-partition-stays-escaped.md)
- [W76: an emptied original accepts the invitation of a replacement in a recovered copy](W76-emptied-original-joins-replacement-in-copy.md)
- [W77: lost nodes ignore a survivor that was recovered from an older disk and moved later](W77-lost-nodes-ignore-later-move.md)
- [W81: under `dot`, a few embeddings that are 1.25 to 1.5 times as long lowered recall](W81-dot-search-misses-boosted-embeddings.md)
- [W82: queries midway between two wide clusters had a recall of 0.89](W82-query-between-wide-clusters.md)
- [W85: an unnamed last column of a TSV file becomes part of each id](W85-last-tsv-column-in-id.md)
- [W87: lost nodes ignore a survivor that was recovered from an older disk at a new address](W87-lost-nodes-ignore-older-moved-disk.md)
- [W98: a Parquet column of the JSON type is imported with its quotes](W98-parquet-json-column-keeps-quotes.md)
- [W99: the byte order mark of an appended CSV part became part of an id](W99-byte-order-mark-becomes-part-of-id.md)
- [W100: import stores a pandas period or duration as a number without its unit](W100-pandas-period-becomes-ordinal.md)
- [W101: UTF-16 rows in a UTF-8 CSV file were stored with NUL bytes](W101-appended-utf16-rows-are-stored.md)
- [W117: a node without cells misses small clusters that were written before a large one](W117-full-node-misses-early-small-clusters.md)
- [W118: a node with cells misses small clusters that were written before a large one](W118-cells-miss-early-small-clusters.md)
- [W121: a partition of `timedelta` objects is stored without its unit](W121-duration-partition-loses-unit.md)
- [W200: import stored the escapes of a database's tab-separated export](W200-import-stores-tsv-escapes.md)
- [W201: `verify` reported stale entries after a move to another processor](W201-verify-on-another-processor.md)
- [W122: the second of two byte order marks becomes part of an id](W122-second-byte-order-mark-stays-in-id.md)
- [B1: a keyword compaction stopped every builder](B1-keyword-compaction-stall.md)
- [B2: a burst of embeddings after cheap writes exceeded the lag bound](B2-burst-after-cheap-writes.md)
- [B3: price patches of records with lists exceeded the lag bound](B3-patches-of-list-records.md)
- [B4: deletes of records with many lists exceeded the lag bound](B4-deletes-of-wide-records.md)
- [B5: a window that was measured on plain codes admitted too many extended ones](B5-graph-window.md)
- [B5: embeddings with tied distances made each graph insert 70 times slower](B5-tied-distances.md)
- [B6: patches during a waiting backfill stopped all index queries](B6-waiting-backfill-outage.md)
- [B7: a checkpoint withheld memory that admission had offered](B7-checkpoint-blocks-compaction.md)
- [B8: refusals took memory quadratic in the shard count](B8-refusal-memory.md)
- [B9: shards applied their logs without a common memory bound](B9-apply-memory.md)
- [B10: a purge held its decoded filter once for each shard](B10-purge-filter-memory.md)
- [B11: the keys of skipped JSON objects were in no budget](B11-nested-json-memory.md)
- [B12: the copies of one large filter exceeded the memory limit](B12-large-filter-memory.md)
- [B13: during an upgrade from 0.3.0, one entry copied 1,000 large records](B13-upgrade-patch-memory.md)
- [B14: a large filter was encoded for many peers at once](B14-concurrent-peer-encodings.md)
- [B15: deletes of records with long keywords, after cheap edits, exceeded the lag bound](B15-deletes-of-long-keywords.md)
- [B16: a purge on a node with many shards exceeded the lag bound](B16-purge-overshoots-in-each-shard.md)
- [B17: a batch held five copies of its bytes](B17-batch-arena-copies.md)
- [B18: after a restart with a much lower limit, the directory exceeded it](B18-directory-exceeds-limit.md)
- [B19: 16 purges on many shards took a node to twice its memory limit](B19-concurrent-purge-memory.md)
- [B20: a burst of new long keywords after repeated ones exceeded the lag bound](B20-new-long-keywords.md)
- [B21: `index drop` stopped the index for longer than the lag bound](B21-column-drop-stall.md)
- [B22: during an outage a Go `Batcher` exceeded `MaxPendingBytes`](B22-batcher-memory-during-outage.md)
- [B23: the goroutines of index queries were in no budget](B23-index-query-goroutines.md)
- [B24: gRPC calls take memory before their admission](B24-grpc-calls-before-admission.md)
- [B27: a restore into 1,024 shards exceeded the memory limit, and stored nothing](B27-probe-for-each-shard.md)
- [B28: leaders admitted keywords that a smaller voter that was down could not hold](B28-keywords-beyond-a-down-voter.md)
- [B29: batches in key order exceeded the lag bound on a node with many shards](B29-key-ordered-batches.md)
- [B30: queries with a wide filter on a list blocked the builder and the cheap queries](B30-wide-filter-blocks-builder.md)
- [B31: a backup of records with many fields exceeded the memory limit](B31-backup-pages-exceed-memory.md)
- [B32: cheap queries waited behind long scans for scan memory](B32-cheap-queries-wait-for-scan-memory.md)
- [B33: a full node with 1,024 replicas exceeded its memory limit](B33-many-replicas-on-a-full-node.md)
- [B34: gRPC reads were not charged for field names](B34-field-names-not-charged.md)
- [B35: feed calls on 1,024 shards took a 128 MiB node to 819 MiB](B35-probe-for-each-slow-call.md)
- [B36: embeddings with an offset exceed the lag bound after cheap embeddings](B36-costly-embeddings-exceed-lag-bound.md)
- [B37: concurrent calls of `verify` exceeded the memory limit](B37-concurrent-verify-memory.md)
- [B38: creates directly after a large purge exceed the lag bound](B38-creates-after-a-purge.md)
- [B41: one batch of costly embeddings exceeds a short lag bound](B41-one-batch-exceeds-short-lag-bound.md)
- [B48: concurrent counts took a full node with many shards above its memory limit](B48-counts-exceed-memory-limit.md)
- [B49: after deletes on a full node, one create exceeds the lag bound](B49-deletes-leave-no-spare-slots.md)
- [B57: a compaction takes the last spare slots during a sweep](B57-compaction-takes-the-spare-slots.md)
- [B58: a recovering replica takes the spare slots without advancing the sweep](B58-recovery-takes-the-spare-slots.md)
- [B65: concurrent deeply nested payloads exceed the memory limit](B65-nested-payloads-exceed-memory-limit.md)
- [B66: one batch of short embeddings exceeds a short lag bound](B66-undivided-batch-exceeds-short-lag-bound.md)
- [S1: a revoked token stayed valid](S1-revoked-token-stays-valid.md)
- [S2: an invalid tokens file made a revoked token valid again](S2-deleted-token-valid-again.md)
- [H1: a leader's failure during a move left the shard without a leader](H1-demoted-voter-blocks-election.md)
- [H2: a few seconds of stale DNS pinned peer calls to the wrong node](H2-stale-dns-pins-peer-calls.md)
- [H3: the repair after one lost node overfilled every survivor](H3-repair-overfills-survivors.md)
- [H4: an idle cluster moved replicas without end](H4-idle-cluster-moves-shards.md)
- [H5: a backup did not fit in a cluster like its source](H5-restore-refused-below-capacity.md)
- [H6: a failed restore left the cluster refusing all writes](H6-failed-restore-blocks-writes.md)
- [H7: the sole survivor of a recovery refused every request](H7-sole-survivor-refuses-requests.md)
- [H8: after `CAPACITY_EXCEEDED`, a purge freed no disk](H8-purge-frees-no-disk.md)
- [H9: a damaged node whose disk was half full was never repaired](H9-retired-data-blocks-repair.md)
- [H10: an unreadable sector was never repaired](H10-unreadable-sector.md)
- [H11: full disks on a majority stopped reads](H11-full-disks-stop-reads.md)
- [H12: on a full or hung disk, a metadata change made `status` and reads hang](H12-full-disk-blocks-requests.md)
- [H13: `decommission` of a running node with a full disk never returned](H13-decommission-of-full-node.md)
- [H14: a learner with slow syncs was never promoted](H14-slow-learner.md)
- [H15: an empty node joined although a shard had no majority](H15-empty-node-counts-a-copy.md)
- [H16: a restart after `recover` set aside the only copy of a shard](H16-recovered-register-lineage.md)
- [H17: a copy made a healthy original set its data aside](H17-copy-displaces-original.md)
- [H18: `chown -R` after a crash made a node wait for all other voters](H18-chown-after-crash.md)
- [H19: a refused start of an earlier release changed the directory](H19-refused-downgrade.md)
- [H20: one broken link failed metadata commands, `restore` and `verify`](H20-metadata-calls-have-no-relay.md)
- [H21: a running backup failed when one endpoint was cut off from its peers](H21-backup-fails-at-a-cut-off-endpoint.md)
- [H22: with `--replicas 1`, adding a node stopped queries and writes](H22-single-replica-move.md)
- [H23: small patches of large records used up the disk reserve](H23-patches-use-disk-reserve.md)
- [H24: restarts accumulated data log segments](H24-restarts-accumulate-segments.md)
- [H25: Python's `verify()` ignored every timeout while its endpoint was paused](H25-python-verify-hangs.md)
- [H26: one partitioned endpoint limited a feed consumer to about 100 changes a second](H26-feed-at-isolated-endpoint.md)
- [H27: after `recover` undid a split, a feed cursor was `UNAVAILABLE` without end](H27-cursor-after-lost-split.md)
- [H28: one broken link stopped moves to new nodes](H28-broken-link-stops-moves.md)
- [H29: `decommission` waited while another node was down](H29-decommission-waits-for-down-node.md)
- [H30: a shard with a silent majority limited the whole feed to 250 changes a second](H30-silent-shard-throttles-feed.md)
- [H31: lost nodes whose `--join` named only each other never joined](H31-empty-seeds-never-join.md)
- [H32: a damaged node whose seed was decommissioned was never repaired](H32-damaged-node-never-joins.md)
- [H33: one down endpoint blocks a running client after a move](H33-client-refused-after-move.md)
- [H34: a node whose former peer port served clients never started](H34-former-peer-port-serves-clients.md)
- [H35: a cluster with a list refused the `backup` command of 0.4.0](H35-old-backup-refused.md)
- [H36: a node refused new writes while its accept queue was never empty](H36-busy-accept-queue.md)
- [H37: the last node of an earlier release could not be decommissioned](H37-last-outdated-node-stays.md)
- [H38: after `recover`, a copy still awaited the lost nodes](H38-recovered-copy-awaits-lost-nodes.md)
- [H39: `backup` and `export` needed the metadata group](H39-backup-needs-metadata-majority.md)
- [H40: a replacement refused its invitation if `--join` had a host name of a stopped member](H40-seed-names-block-replacement.md)
- [H41: an emptied, upgraded node refused the invitation of its 0.3.0 cluster](H41-old-inviter-refused.md)
- [H42: with a paused node, purge requests blocked other metadata updates](H42-queued-metadata-updates.md)
- [H43: a waiting backfill did not start again after deletes](H43-backfill-waits-after-deletes.md)
- [H44: during an upgrade, a shard that was once recovered never completed a removal](H44-removal-never-ends.md)
- [H45: a replacement refused its invitation if a stopped member advertised a host name](H45-advertised-names-block-replacement.md)
- [H46: a backfill kept waiting although its index fitted](H46-backfill-waits-although-it-fits.md)
- [H47: `purge` times out behind two silent endpoints](H47-purge-waits-for-silent-endpoints.md)
- [H48: a kill during a move causes a second incarnation at a later failover](H48-second-incarnation-after-kill.md)
- [H49: small records filled a disk so that deletes stopped for good](H49-checkpoint-exceeds-headroom.md)
- [H50: the only metadata voter ran on without its replica](H50-missing-metadata-replica.md)
- [H51: a Python call alternated between two silent endpoints](H51-python-alternates-silent-endpoints.md)
- [H52: one unavailable shard stopped a Go `Batcher`](H52-batcher-blocked-by-one-shard.md)
- [H53: a batch that deleted every embedding could panic the builder](H53-cells-from-empty-sample.md)
- [H54: deletes were refused until a hopeless rebuild had ended](H54-deletes-refused-during-failing-pass.md)
- [H55: a node whose replicas did not serve could not be decommissioned](H55-decommission-waits-for-its-own-replicas.md)
- [H56: two intact nodes formed no majority, if one had missed a move and the other had moved again](H56-no-majority-after-missed-move.md)
- [H57: `restore` never started while one node's syncs took 700 ms](H57-restore-fails-with-slow-disk.md)
- [H58: with `--replicas 1`, a directory without metadata was set aside](H58-only-copy-without-metadata.md)
- [H59: an import that started during a short outage failed](H59-import-fails-after-short-outage.md)
- [H60: a node that stalled repeatedly refused every purge of a connected client](H60-purge-refused-while-node-stalls.md)
- [H61: 2 s of read errors made every node set its intact data aside](H61-read-outage-retires-all-nodes.md)
- [H62: `restore` succeeded with a backup that exceeded the index](H62-restore-overfills-index.md)
- [H63: a node that keywords had filled accepted creates without limit](H63-zero-capacity-lifts-record-limit.md)
- [H64: concurrent searches that ended in a tie refused each other until their timeout](H64-tied-searches-refuse-each-other.md)
- [H65: the last part of a divided write was refused in every retry](H65-last-part-always-refused.md)
- [H66: after `recover`, an emptied node exited if its `--join` named a replacement and another lost node](H66-emptied-node-exits-after-recover.md)
- [H68: a Go `Batcher`'s retries made nodes refuse writes to available shards](H68-batcher-fills-request-memory.md)
- [H69: concurrent large reads made each other fail](H69-large-reads-refuse-each-other.md)
- [H72: intermittent read errors made nodes set intact data aside](H72-intermittent-read-errors.md)
- [H73: shards without a majority delayed the purge of all others](H73-unavailable-shards-delay-purge.md)
- [H74: with a long lag bound, a purge deleted nothing under load](H74-purge-under-long-lag-bound.md)
- [H75: a crash of a full cluster left a ready index unavailable](H75-ready-index-lost-in-a-crash.md)
- [H76: retried tied searches filled the request memory before any became a long scan](H76-retried-searches-never-queue.md)
- [H77: a NumPy date in a payload aborted the Python process](H77-datetime-aborts-python.md)
- [H78: with a long lag bound, scheduled expiry never started under load](H78-expiry-under-a-long-lag-bound.md)
- [H79: Python abandoned a count that waited for a lagging index](H79-python-abandons-index-wait.md)
- [H80: a stalling node refused every gRPC purge without a key](H80-grpc-purge-without-a-key.md)
- [H81: restarts on a full disk used up the reserve](H81-restarts-use-up-the-reserve.md)
- [H82: on a full disk, a small store refused deletes before it could free a segment](H82-small-store-refuses-deletes.md)
- [H83: a bad sector on a full disk did not count as damage](H83-bad-sector-on-a-full-disk.md)
- [H84: with one node down and another full and far behind, reads stop (partly open)](H84-full-lagging-node-stops-reads.md)
- [H85: emptied lost nodes refused the invitation of a moved survivor, and never joined](H85-emptied-node-refuses-survivor.md)
- [H86: `verify` failed while an index lagged by over a minute](H86-verify-under-a-long-lag.md)
- [H87: after all nodes returned to copies, a query cursor and `export --resume` stayed `UNAVAILABLE`](H87-query-cursor-after-copies.md)
- [H88: a repair made every survivor fail `/readyz` at once](H88-repair-makes-every-node-unready.md)
- [H89: after `recover`, an interrupted restore waited for the lost nodes](H89-restore-awaits-lost-nodes.md)
- [H90: after `recover`, a node sent a child's writes to its lost leader](H90-routes-keep-a-lost-term.md)
- [H91: a node that caught up on a full disk used up its reserve](H91-catch-up-uses-up-the-reserve.md)
- [H92: the backup of a cluster whose backfill waited for memory did not fit in an identical one](H92-backup-with-waiting-backfill.md)
- [H93: a purge whose listing outlasted the timeout of a step deleted nothing](H93-slow-listing-stops-purge.md)
- [H94: the backup of a full cluster that had grown did not fit in an identical one](H94-backup-of-a-grown-cluster.md)
- [H95: beside a long lag, `verify` gave no result](H95-verify-rescans-unindexed-changes.md)
- [H96: `recover` reported success, and left shards without a majority](H96-recover-skips-a-moved-shard.md)
- [H97: an interrupted `recover` could not be resumed after the loss of a further node](H97-recover-cannot-resume-with-more-nodes.md)
- [H98: a Python long poll waited for a paused node](H98-python-long-poll-at-paused-node.md)
- [H99: with `DisableRouting`, unavailable shards throttled a Go `Batcher`](H99-batcher-without-routing-is-throttled.md)
- [H100: SIGHUP ended a node, which systemd would not restart](H100-sighup-ends-node.md)
- [H101: one node's blocked checkpoint kept an index from becoming ready](H101-blocked-checkpoint-blocks-index-add.md)
- [H102: writes took the memory of a field that a smaller node had missed](H102-writes-take-the-memory-of-a-missed-field.md)
- [H103: on 1,024 shards under load, a feed call without a cursor took over 30 s](H103-feed-on-many-shards.md)
- [H104: after `recover`, `index add` failed until the lost nodes were replaced](H104-index-add-after-recovery.md)
- [H105: one full disk made the repair of healthy shards wait for ever](H105-repair-waits-for-full-disk.md)
- [H106: a node with a full disk refused reads of records with many fields](H106-wide-reads-on-full-disk.md)
- [H107: a lost node that a moved survivor has invited waits for one that it has not](H107-lost-node-awaits-uninvited-node.md)
- [H108: a damaged lost node does not join a moved survivor whose `--join` gained it only after `recover`](H108-damaged-lost-node-refuses-late-join.md)
- [H109: `verify` used up the descriptors, and every node failed](H109-verify-exhausts-descriptors.md)
- [H110: `verify` failed on a healthy small node with 1,024 shards](H110-verify-fails-on-many-shards.md)
- [H112: Python's `create_purge` waits for an endpoint that it cannot connect to](H112-python-purge-awaits-silent-endpoint.md)
- [H113: on slow disks, `import --mode patch` never passed an absent id](H113-patch-import-stops-on-slow-disks.md)
- [H114: after `recover`, a restore with an expiry schedule cannot finish](H114-restore-with-expiry-awaits-lost-nodes.md)
- [H115: `decommission` of a node with a hung disk does not return](H115-decommission-awaits-hung-disk.md)
- [H116: a hung disk blocks the decommission of another node](H116-hung-disk-blocks-other-decommission.md)
- [H117: an outdated node that was once the only voter exits beside two healthy voters](H117-stale-former-sole-voter-exits.md)
- [H120: a decommission shrinks the metadata group to a node with a hung disk](H120-metadata-shrinks-to-hung-disk.md)
- [H121: on slow disks, every change of the metadata times out](H121-metadata-update-on-slow-disks.md)
- [H122: `verify` at several small nodes with 1,024 replicas failed](H122-verify-at-several-nodes.md)
- [H123: a node that sends slowly stops a shard when it regains the leadership](H123-slow-leader-keeps-leadership.md)
- [H124: a leader that receives slowly keeps its leadership](H124-slowly-receiving-leader-stays.md)
- [H125: a paused leader is not replaced while its socket buffers drain](H125-paused-leader-counts-as-running.md)
- [H126: a leader of an earlier release never promotes a slow learner under writes](H126-old-leader-never-promotes-slow-learner.md)
- [H127: a node without cells scanned every record for unfiltered searches, and refused them under load](H127-full-node-refuses-unfiltered-searches.md)
- [H129: a new metadata leader moves replicas back to a hung disk](H129-new-leader-balances-onto-hung-disk.md)
- [H130: the metadata group still shrinks to a hung disk if other disks are slow](H130-metadata-plan-uses-earlier-poll.md)
- [H131: a full index stops scheduled expiry on a field other than `expires_at`](H131-full-index-stops-expiry.md)
- [H134: a slow link stops writes after another node's link has recovered](H134-second-slow-link.md)
- [H138: calls of `verify` at many nodes evict each other's snapshots](H138-verify-at-many-nodes.md)
- [H140: a new node keeps asking a member with a hung disk to admit it](H140-join-repeats-at-slow-member.md)
- [H141: an emptied lost node exited while another still ran on its old data](H141-emptied-lost-node-exits.md)
- [H146: an import over a slow link stores nothing](H146-import-on-slow-link-stores-nothing.md)
- [H147: the Python client abandons an upload that is making progress](H147-python-abandons-progressing-upload.md)
- [H150: a failure of the last upgraded node stopped all writes with a key](H150-stale-report-stops-keyed-writes.md)
- [H151: `chmod -R` makes a directory of 0.3.0 count as a copy](H151-chmod-before-upgrade.md)
- [H159: under `dot`, one longer embedding makes a node without cells scan every record, and refuse searches under load](H159-full-dot-node-scans-every-record.md)
- [H163: a check at one fast clock prolonged a later suspension](H163-fast-check-time-prolongs-suspension.md)
- [H164: a disk that was repaired twice separately fences the healthy majority](H164-repaired-fork-fences-majority.md)
- [H167: `verify` fails at a healthy node if the first voter has broken links](H167-verify-depends-on-first-voter-links.md)
- [H175: a slow link to one endpoint fails a write of the Python client](H175-python-stays-on-slow-endpoint.md)
- [H184: with a short lag bound, a repeated batch never completes](H184-repeated-batch-never-completes.md)
- [H185: the Python client restarts an upload on a link that all endpoints share](H185-python-restarts-upload-on-shared-link.md)
- [R1: a record at the limit of fields made a backup unrestorable](R1-restore-fields-limit.md)
- [R2: a restore dropped an existing cluster's indexes](R2-restore-drops-indexes.md)
- [R3: `index add` refused an index that had fitted a moment earlier](R3-dropped-index-cannot-return.md)
- [R4: no critical alert fired when all of a shard's replicas were down](R4-lost-shard-has-no-alert.md)
- [R5: a pause during a sweep stopped reclamation for twice its length](R5-pause-suspends-sweep.md)
- [R6: an exact search with `group_by` got HTTP 413](R6-grouped-search-413.md)
- [R7: an exact search among duplicates got HTTP 413](R7-exact-search-ties-413.md)
- [R8: facets within all limits got HTTP 413 on six nodes](R8-legal-facets-refused.md)
- [R9: `group_by` got HTTP 413 during an upgrade from 0.3.0](R9-grouped-search-during-upgrade.md)
- [R10: waiting feed consumers filled request memory](R10-waiting-consumers-memory.md)
- [R11: one oversized operation failed other callers' operations in a `Batcher`](R11-oversized-operation.md)
- [R12: a node that missed `index add` waited without a warning](R12-waiting-backfill-warning.md)
- [R13: on XFS the Raft log took over twice its documented bound](R13-raft-log-size-on-xfs.md)
- [R14: the dashboard hid problems, and some input locked it](R14-dashboard-states.md)
- [R15: changes expired while their shard was unavailable](R15-retention-during-outage.md)
- [R16: steady single writes lose half their throughput (open)](R16-saved-results-slow-single-writes.md)
- [R17: with `allow_partial`, one partitioned endpoint emptied the results of a healthy cluster](R17-partial-result-at-isolated-endpoint.md)
- [R18: the repeat of a `recover` whose response was lost failed](R18-repeated-recover.md)
- [R19: an idle cluster refused a batch of conditional puts](R19-conditional-batch-overloaded.md)
- [R20: a killed export could not be resumed](R20-killed-export-cannot-resume.md)
- [R21: no flag could tell `price` from `fields.price`](R21-ignored-column-hides-field.md)
- [R22: orjson refused a number that keeps its digits](R22-exact-float-breaks-orjson.md)
- [R23: a legal filter gets HTTP 413 on a small node (open)](R23-legal-filter-is-refused.md)
- [R24: one unindexed edit made an ordinary search read thousands of records](R24-pending-edit-makes-search-exact.md)
- [R25: `statistics.mean` refused a number that keeps its digits](R25-exact-float-breaks-statistics.md)
- [R26: Python refused an unread embedding after `astype`](R26-converted-mark-refused.md)
- [R27: Python took an empty matrix for an unread embedding](R27-empty-matrix-acknowledged.md)
- [R28: after a restart, puts with unchanged embeddings were refused](R28-repeated-embeddings-refused.md)
- [R29: `import --resume` refused a new stream of one row](R29-one-row-stream-is-refused.md)
- [R30: a truncated invalid first row discarded a pipe's checkpoint](R30-truncated-invalid-row.md)
- [R31: the last report of a down node kept refusing creates](R31-down-node-keeps-record-limit.md)
- [R32: `import --resume` refused a stream that had ended at a line break inside a row](R32-stream-ends-inside-row.md)
- [R33: a leader failover stopped an import whose pending rows were all rejected](R33-failover-stops-import.md)
- [R34: patches of scalars never measured the rate of changed entries](R34-scalar-patches-not-metered.md)
- [R35: `import --timeout 30m` stopped after 5 minutes of an outage](R35-import-timeout-capped.md)
- [R36: a payload with half a surrogate pair could not be restored over HTTP](R36-payload-with-unpaired-surrogate.md)
- [R37: a Python thread that outlived the main thread could not write over 1,000 operations](R37-python-write-after-main-thread.md)
- [R38: a Python write with a set in its payload could not be repeated by another process](R38-python-payload-set.md)
- [R39: with a long lag bound, changes expired while their shard was unavailable](R39-feed-expires-with-long-lag-bound.md)
- [R40: a divided write had an unknown outcome in a healthy cluster](R40-divided-write-times-out.md)
- [R41: a bad row whose last cell was `ID` stopped the import](R41-bad-row-taken-for-header.md)
- [R43: repeated or deleted long keywords kept the window of the initial rate](R43-long-keywords-keep-initial-rate.md)
- [R44: a node refuses to start with a much lower memory limit (open)](R44-restart-with-low-limit-is-refused.md)
- [R45: deletes during a request left a facet of few values incomplete](R45-incomplete-facet-after-deletes.md)
- [R46: `recover` reported a survivor that had just started as down](R46-recover-misses-a-started-survivor.md)
- [R47: a read of a disputed shard named only a node that was down](R47-refusal-hidden-by-a-down-node.md)
- [R48: no alert fired when every node that answered was empty](R48-no-alert-for-empty-nodes.md)
- [R49: `export` failed on records with many short list elements](R49-export-short-lists.md)
- [R50: a `--join` that named two clusters was accepted if one seed was slow](R50-join-ignores-a-slow-cluster.md)
- [R51: without a metadata majority, `backup` took the metadata of an isolated endpoint](R51-backup-takes-isolated-metadata.md)
- [R52: `record_capacity` overstated the room of a node with many list fields](R52-capacity-of-many-lists.md)
- [R53: a flag that was false did not override the body](R53-false-flag-ignored.md)
- [R54: one long or misencoded value failed a whole batch](R54-one-value-fails-batch.md)
- [R55: a stopping node sent a `GOAWAY` that raised the last stream ID](R55-goaway-after-final-goaway.md)
- [R56: a join waited for a hung member that `--join` named by a host name](R56-join-waits-for-a-members-host-name.md)
- [R57: a change feed call without a cursor answered `CURSOR_EXPIRED`](R57-first-cursor-expires-in-a-recovery.md)
- [R58: after a retry, `recover` omitted shards that had lost writes](R58-recover-omits-shards-after-a-retry.md)
- [R59: an HTTP batch with a malformed long string was applied](R59-malformed-long-string.md)
- [R60: nodes of earlier releases ignored new fields of `Init`](R60-init-fields-ignored.md)
- [R61: two long strings in nested JSON arrays failed a whole HTTP batch](R61-array-element-counted-as-key.md)
- [R62: concurrent status requests exceed the memory limit](R62-concurrent-status-memory.md)
- [R64: the Go client's `Write` exceeds the limit on a decoded request](R64-go-write-exceeds-decoded-limit.md)
- [R65: waiting feed consumers block an import of wide rows](R65-waiting-consumers-block-wide-import.md)
- [R66: the Python client retries on idle connections that a firewall has dropped](R66-python-retries-on-dropped-connections.md)
- [R67: `purge cancel` times out at an endpoint that is cut off](R67-cancel-times-out-at-isolated-endpoint.md)
- [R68: a restore of many lists is refused by an almost empty cluster](R68-restore-of-lists-is-refused.md)
- [R69: import ignores pandas' Arrow types of a partition](R69-arrow-text-partition-is-rejected.md)
- [R71: writes of repeated long keywords were refused although the index kept up](R71-cheap-work-is-refused.md)
- [R72: a Python write behind a load balancer outlasted its timeout](R72-python-resends-exceed-timeout.md)
- [R76: the Python client refused a dictionary whose key shadows `items`](R76-python-refuses-key-named-items.md)
- [R77: on slow disks, a read of a running purge is refused](R77-purge-read-on-slow-disks.md)
- [R83: import refuses a CSV file whose last column is aligned with tabs](R83-tab-aligned-csv.md)
- [R84: setting an unchanged schedule again confirmed its field at a slow time](R84-repeated-set-confirms-field-at-slow-time.md)
- [R85: with a short lag bound, a mostly idle node refuses a steady load](R85-short-lag-bound-refuses-steady-load.md)
- [R91: a rejected row makes import reject a valid row with the same id](R91-rejected-row-displaces-valid-row.md)
- [R92: over TLS, the Python client reports a refused write as an unknown outcome](R92-python-misses-early-refusal-over-tls.md)
- [R93: a Python client's first write fails after one slow attempt](R93-python-first-write-ends-at-connect-timeout.md)
- [R105: a node with a full disk deletes `retired-*` before its replicas are replaced](R105-retired-data-deleted-before-repair.md)
- [R106: `restore` does not set a schedule that the metadata group did not confirm](R106-restore-refuses-unconfirmed-schedule.md)
- [R107: `recover` refuses a survivor of 0.4.0 if the metadata has no majority](R107-recover-refuses-old-survivor.md)
- [R108: after clocks step back, an expiry schedule stays suspended](R108-corrected-clocks-suspend-expiry.md)
- [R109: one fast clock and one stopped node suspend a new schedule](R109-one-fast-clock-postpones-expiry.md)
- [R110: concurrent `status` requests got `OVERLOADED` while a node was paused](R110-concurrent-status-is-refused.md)
- [R111: a node with many replicas has less than the documented capacity (open below 512 MiB)](R111-many-replicas-lower-capacity.md)
- [R112: searches that read thousands of candidates waited 3 s for memory](R112-tied-searches-wait-for-memory.md)
- [R113: a repair whose destination is the last ready node started late](R113-repair-waits-for-another-repair.md)
- [R116: a batch that frees its own room waits for new reports](R116-replacements-wait-for-reports.md)
- [R126: setting a schedule again did not confirm its field](R126-repeated-set-confirms-no-field.md)
- [R127: two nodes whose clocks differ by over 5 s confirm no expiry field](R127-two-nodes-with-skew-confirm-no-field.md)
- [R129: saved results exhausted a low limit on open files](R129-saved-results-exhaust-descriptors.md)
- [K5: a split while a node runs 0.3.0](K5-split-beside-an-old-node.md)
- [K7: expiry and wrong clocks](K7-expiry-and-clocks.md)
- [K10: without conditional writes, two backups to one location both succeeded](K10-backups-without-conditional-writes.md)
- [K12: mixed files of 0.3.0 opened, and a shard's only voter was set aside](K12-mixed-files-and-only-voters.md)
- [K13: lost nodes that return alone acknowledge writes that are discarded](K13-lost-majority-returns-alone.md)
- [K13: `recover` refused survivors that had missed a split](K13-recover-after-a-missed-split.md)
- [K14: a move after a split copied a divergence, and replaced an intact replica](K14-divergence-copied-after-split.md)
- [K15: the order of syncs in a snapshot install had no assertion](K15-snapshot-install-order.md)
- [K18: replicas that differ without a majority kept answering](K18-disputed-replicas-answer.md)
- [K21: searches missed records that were indexed before their group had a center](K21-codes-before-their-center.md)
- [K22: a complete facet could omit a tied value](K22-facet-ties.md)
- [K23: `verify` skipped the index rows of a child that split off](K23-verify-skips-a-child.md)
- [K24: the reported lag could not show a breach](K24-lag-breach.md)
- [K25: a suspend hid the age of a replica's index](K25-suspend-stops-the-clock.md)
- [K32: a purge waited for a full index, and failing checkpoints retained the change log](K32-full-index-purge-and-change-log.md)
- [K35: a large entry does not commit over slow peer links (its first elections are open)](K35-large-entry-on-a-slow-link.md)
- [K37: a killed Parquet export blocked the next one](K37-killed-parquet-export-blocks-next.md)
- [K39: one client's calls make another's reads fail](K39-calls-crowd-out-reads.md)
- [K40: a slow replica's index lags until it is replaced (open)](K40-slow-replica-lags.md)
- [R877: a congested node made two healthy ones exchange leaderships](R877-congested-node-moves-leaderships.md)
- [R878: a node that paused for seconds got its leaderships back each time](R878-leadership-returns-between-pauses.md)
- [R879: the repeat of an applied write needed admission](R879-repeat-needs-admission.md)
- [R880: one shard held up a later update in all others](R880-update-waits-for-every-shard.md)
- [H967: a decommission gave zones a majority beside a node that was too slow](H967-decommission-ignores-a-too-slow-node.md)
- [B876: an index that was behind kept all its changes on disk](B876-lagging-index-keeps-its-change-log.md)
- [K41: reads that fail in a 3x burst (not reproduced)](K41-reads-in-a-burst.md)
- [K42 and U25: memory without a budget (U25 is open)](K42-memory-without-a-budget.md)
- [K44: a batch of existing keywords was refused as if they were new](K44-existing-keywords-refused-as-new.md)
- [K45: the backup of a full 0.3.0 cluster did not fit in the same memory](K45-backup-of-a-full-older-cluster.md)
- [K46: a replica without a leader deferred all sweeps of a restarted node](K46-catch-up-never-ends.md)
- [K48: three promises end at a limit of the disk (partly open)](K48-disk-limits.md)
- [K48: documents contradicted each other](K48-documents-disagree.md)
- [K48: a JSON Lines export lost a payload's line breaks](K48-export-loses-line-breaks.md)
- [K48: a facet above the scan budget was refused](K48-facet-above-scan-budget.md)
- [K48: half an emoji in one keyword failed a whole batch](K48-surrogate-fails-batch.md)
- [K49: a new node at a member's former address tried to join that member's cluster](K49-invitation-at-a-reused-address.md)
- [T0: CI failed on a busy machine](T0-ci-fails-on-a-busy-machine.md)
- [T1: tests that failed now and then on a busy machine](T1-intermittent-tests.md)
- [T2: `TestDivergedLeaderIsNoSnapshotSource` failed now and then](T2-diverged-leader-test.md)
- [T2: tests stopped their workloads, or suspended their checks](T2-weakened-tests.md)
- [T3: the simulation did not detect the reverts of the split data-loss fix](T3-undetected-reverts.md)
- [T4: the runs with bulk records were lightened, and three had no verdict](T4-lightened-bulk-runs.md)
- [T5: the checker and two tests accepted too much](T5-checker-gaps.md)
- [T6: the history checker timed out on a valid history](T6-checker-times-out-on-purges.md)
- [T7: the simulation's commit check skipped a leader, and failed a correct run](T7-commit-check-skipped-a-leader.md)
- [T8: three tests failed without a fault of the product](T8-three-intermittent-tests.md)
- [T9: release 0.4.0 passed the seeded test of workload changes](T9-lag-test-passes-old-release.md)
- [T10: a create is refused although `status` reports room](T10-create-refused-below-capacity.md)
- [T12: a test filled an index before a dropped one had freed its memory](T12-test-races-with-index-drop.md)
- [T13: the import crash fixture raced with its third batch](T13-crash-fixture-races-with-third-batch.md)
- [T14: a test read the key directory while the cleaner changed it](T14-test-races-with-cleaner.md)
- [Lead: an empty or null feed cursor silently started at the present](lead-empty-feed-cursor.md)
- [H201: the repair of a lost zone filled the survivors](H201-zone-repair-fills-survivors.md)
- [H202: a repair left one ready node](H202-repair-leaves-one-ready-node.md)
- [H203: a log that was not read stopped a node's replicas](H203-blocked-log.md)
- [H204: a search near a stock photo read every copy](H204-search-reads-every-copy.md)
- [H230: a silent replica was promoted, and stopped the metadata group after a recovery](H230-silent-replica-promoted.md)
- [H240: a crash just after a promotion left a shard without a leader](H240-crash-hides-a-promotion.md)
- [R200: eight seconds of S3 throttling ended a backup](R200-throttled-backup.md)
- [R221: a node with an old schema refuses an embedding that was added again](R221-stale-node-refuses-added-embedding.md)
- [R241: a syntax error in a payload names a wrong key](R241-syntax-error-names-wrong-key.md)
- [Leads: reused replica IDs, and fenced replicas that counted as live](lead-replica-ids-and-fenced-replicas.md)
- [A slow commit shortened the 10 minutes of a saved result](lead-slow-commit.md)
- [Leads: `verify` with a full index, and removals from stale metadata](leads-verify-and-removal.md)
- [H361: an update that set a long text never patched a record](H361-update-with-text-never-runs.md)
- [H362: an update that waited for memory stopped the expiry and all purges](H362-waiting-updates-block-purges.md)
- [H427: a backup from during a text rebuild restored without a text index](H427-restore-loses-text-index.md)
- [L341: `backup --resume` succeeded without the earlier parts](L341-resumed-backup-lacks-parts.md)
- [L420: the commands of 0.5.0 printed `null` for later field types](L420-old-command-prints-null.md)
- [L423: `import --resume` skipped the rows of an embedding that was added again](L423-import-resume-skips-readded-embedding.md)
- [L429: a backup by 0.5.0 activated a suspended expiry schedule](L429-old-backup-activates-expiry.md)
- [L523: a delayed purge request started again after its retry was done](L523-delayed-purge-starts-after-its-retry.md)
- [L524: the export of 0.5.0 omits named embeddings and source versions (open)](L524-old-export-omits-embeddings.md)
- [R340: a backup to S3 could not finish over a slow link](R340-s3-transfer-cut.md)
- [R344: `LAGBOUND_S3_CREDENTIALS_COMMAND` was ignored](R344-s3-command-variable.md)
- [R348: two simultaneous backups to one directory both failed](R348-simultaneous-backups-both-fail.md)
- [R422: after a change of embeddings, the repeat of an applied write failed](R422-retry-fails-after-embedding-drop.md)
- [R424: a repeated restore succeeded after an embedding was dropped](R424-repeated-restore-omits-embedding.md)
- [R425: a node with an old schema refused a `default` that was added again](R425-stale-node-refuses-readded-default.md)
- [R521: one stalled S3 request failed a backup](R521-stalled-s3-request.md)
- [R531: 0.5.0 called an intact backup corrupt](R531-old-restore-calls-backup-corrupt.md)
- [R537: on a full disk, the repeat of an applied write was refused](R537-full-disk-refuses-a-retry.md)
- [R550: the conversion to 4-bit codes made a node refuse a burst](R550-conversion-refuses-a-burst.md)
- [R633: the first example of the guide to embeddings sometimes found nothing](R633-embeddings-example-returns-nothing.md)
- [U18: more effort cannot recover a row that its 1-bit bound has excluded](U18-effort-cannot-widen-bounds.md)
- [U69: the retries of a job's steps started up to 1,024 goroutines at once](U69-retry-timers-start-goroutines.md)
- [W304: `patch` discarded a repeated `--increment`](W304-repeated-increment-flag-is-dropped.md)
- [W307: the record of `like_id` counts as a text match](W307-like-id-record-blocks-text-fallback.md)
- [W400: a hybrid search omits a record whose edit moves it between the rankings](W400-hybrid-search-drops-an-edited-record.md)
- [W421: a restore into an existing cluster dropped the text settings](W421-restore-drops-text-settings.md)
- [W428: an export with a `$text` prefix omitted matches](W428-export-ignores-incomplete-terms.md)
- [W480: a node with an old schema acknowledged a removal without effect](W480-stale-node-acknowledges-clear-without-effect.md)
- [W481: the feed of a node with an old schema reported `default` as removed](W481-stale-node-feed-drops-default-embedding.md)
- [W482 and W622: clients took a gateway's JSON error for a definite refusal](W482-python-trusts-gateway-json-error.md)
- [W483: a Python filter with a NumPy float32 missed the records with that value](W483-python-float32-filter-misses-equal-value.md)
- [W500: a hybrid search returns a record's new version at the rank of its old one](W500-hybrid-search-ranks-an-old-version.md)
- [W501: a boosted vector search omits a record whose edit moves it between two boosts](W501-boosted-search-drops-a-record-between-filters.md)
- [W502: a prefix query omits a record whose edit has a new completion](W502-prefix-search-drops-an-edited-record.md)
- [W503: with 4-bit codes, searches among near-duplicates miss neighbors](W503-4-bit-codes-lose-near-duplicates.md)
- [W504: with `max_distance`, a graph search returns fewer records than match](W504-max-distance-makes-a-short-page-incomplete.md)
- [W505: a hybrid search with `group_by` returns a short page if one of its records is sold](W505-grouped-hybrid-page-is-short.md)
- [W525: an export put two embeddings into one column](W525-export-mixes-embeddings.md)
- [W526: a node that was paused ignored acknowledged synonyms](W526-stale-node-ignores-synonyms.md)
- [W529: a backup through Python restored a dropped embedding](W529-python-backup-mixes-embeddings.md)
- [W541: stored values that later became reserved disappeared](W541-stored-reserved-values.md)
- [W620: an interrupted `changes --no-follow` exited with 0](W620-interrupted-copy-exits-with-success.md)
- [W621: Python raised "not applied" after it had applied operations](W621-python-write-hides-applied-operations.md)
- [W623: a timestamp bound loses its fraction of a microsecond](W623-timestamp-bound-is-truncated.md)
- [W631: the Go client turned a far-future time into 1970](W631-go-timestamp-overflows-to-1970.md)
- [B360: the build of the term statistics took an idle node above its memory limit](B360-term-statistics-exceed-memory-limit.md)
- [B366: a burst of texts that normalization expands exceeded the lag bound](B366-expanding-characters-exceed-lag-bound.md)
- [H342: accepted synonyms stopped all text searches while a language was built](H342-synonyms-stop-text-search.md)
- [H367: one text search with costly boost filters blocked the index of every node](H367-costly-text-search-stalls-the-index.md)
- [H368: typo corrections ran outside every limit, and caused elections](H368-typo-corrections-starve-the-node.md)
- [H381: with short texts, the cleaner filled the disk and deadlocked](H381-cleaner-of-short-texts-fills-disk.md)
- [H382: a snapshot with many delete markers filled its recipient's disk](H382-delete-markers-fill-snapshot-recipient.md)
- [H385: a compaction of delete markers took the whole reserve](H385-marker-compaction-fills-disk.md)
- [H443: the procedure for a fenced replica left the shards unavailable](H443-retired-directory-loses-its-stamp.md)
- [H444: a node that joined after the copies broke a rollback of the whole cluster](H444-later-node-breaks-rollback.md)
- [H445: a reboot beside an emptied node stops every shard (no fix exists)](H445-reboot-beside-emptied-node.md)
- [H446: a healthy majority stops when it meets a recovered copy (no fix exists)](H446-recovered-copy-stops-originals.md)
- [R449: with five replicas, a node that rebooted during a copy waited for a down node](R449-five-replicas-wait-after-reboot.md)
- [H448: five seconds of read errors made all nodes set intact data aside](H448-read-errors-retire-all-nodes.md)
- [H452: the machine of a replaced node took its name back](H452-replaced-machine-takes-name-back.md)
- [H465: one unavailable shard delayed a Go client's writes to the others](H465-unavailable-shard-delays-go-writes.md)
- [H463: after a power loss, one slow node kept its peers from serving](H463-slow-node-blocks-confirmation.md)
- [H469: a slow machine limited writes if its slowness began with a pause](H469-slow-machine-throttles-writes.md)
- [R464: a node that stalled in bursts was never found slow](R464-stalling-node-keeps-leaderships.md)
- [H467: with one slow disk, the failure of a leader split the vote](H467-slow-disk-splits-the-vote.md)
- [H470: with slow syncs on a majority, the Go client's hedges caused an overload](H470-slow-syncs-refuse-go-writes.md)
- [H535: a full `--run-dir` put nodes into a restart loop](H535-full-run-directory-stops-nodes.md)
- [H601: one node with a slow disk starved the change feed at healthy nodes](H601-slow-replica-starves-the-feed.md)
- [H602: a hung read of a certificate file stopped all TLS handshakes](H602-hung-certificate-read-stops-handshakes.md)
- [H820: without the metadata group, one invalid write delayed the others of its combined call](H820-invalid-part-delays-combined-call.md)
- [L301: `import --mode replace` dropped an embedding if an id had two rows in a batch](L301-replace-import-erases-embedding.md)
- [L440: a drill's damaged copy joined the original cluster](L440-damaged-copy-joins-original.md)
- [L442: `status` advised `resume` for a node that had proof of its rollback](L442-resume-ignores-proof-of-rollback.md)
- [L451: a node of a fork joined the original cluster](L451-fork-node-joins-original.md)
- [L522: `import --resume` of a pipe undid edits if the first row had changed](L522-resumed-pipe-with-another-first-row.md)
- [L625: import dropped `score` and `version` although `--payload-columns` named them](L625-import-drops-score-and-version.md)
- [L627: `import --mode replace` erased an embedding whose column was ignored](L627-replace-import-clears-ignored-embedding.md)
- [L642: `backup --resume` continued an abandoned backup](L642-resume-continues-abandoned-backup.md)
- [R323: `import --dialect postgres` rejected ordinary arrays](R323-postgres-arrays-rejected.md)
- [R325: refusals of Parquet columns gave advice that could not work](R325-parquet-advice-cannot-work.md)
- [R363: synonyms took three quarters of the request memory of a small node](R363-synonyms-take-request-memory.md)
- [R383: delete markers that had filled a disk never expired](R383-expired-markers-keep-disk-full.md)
- [R384: after a disk grew, the change feed kept the limit of the old size](R384-grown-disk-keeps-old-retention.md)
- [R426: decommissioning the node that postponed an upgrade finalized it](R426-decommission-finalizes-upgrade.md)
- [R534: import rejected three values that have one reading](R534-import-rejects-ordinary-files.md)
- [R536: a group of 18 synonyms was refused for having more than 32](R536-legal-synonyms-are-refused.md)
- [R628: import rejected times that have one reading](R628-import-rejects-time-forms.md)
- [R629: a full node took over 10 s to refuse a batch of creates with lists or text](R629-full-node-refuses-a-batch-slowly.md)
- [R643: scheduled expiry stopped without a warning while half of the members were down](R643-expiry-stops-without-a-warning.md)
- [U13: a typo of a rare word form found nothing](U13-typo-misses-rare-word-form.md)
- [U15: import guessed at lists with two readings](U15-ambiguous-lists.md)
- [U3: a crash during a snapshot's install lost the history of terms](U3-history-lost-during-install.md)
- [W1041: each number of a list scored as a whole word](W1041-list-elements-score-as-whole-words.md)
- [W302: a list of sizes was one term](W302-comma-separated-sizes-form-one-term.md)
- [W303: after `l'` and one letter, suggestions were words that no record has](W303-suggestion-inserts-apostrophe.md)
- [W305: suggestions omitted a word whose stem is frequent](W305-suggestions-omit-word-with-frequent-stem.md)
- [W306: after a rebuild, a later page used other terms than the first](W306-text-cursor-widens-after-rebuild.md)
- [W320: with a language, a prefix missed words whose stem is shorter](W320-prefix-misses-stemmed-words.md)
- [W321: accent folding broke the stemming of four languages (partly open)](W321-folding-breaks-stemming.md)
- [W322: an import with source versions depended on the order of its rows](W322-import-source-versions-depend-on-order.md)
- [W324: a synonym of `t-shirt` missed the records with `tshirt`](W324-synonym-drops-joined-form.md)
- [W441: lost nodes served again after a reboot and a contact](W441-lost-nodes-confirm-each-other.md)
- [W466: a hung disk on the first node froze the term statistics of the cluster](W466-hung-disk-freezes-term-statistics.md)
- [W520: a resumed import skipped a row's source version](W520-resumed-import-skips-source-version.md)
- [W527: corrections stayed out of date after an edit that keeps the stem](W527-statistics-keep-former-words.md)
- [W530: import removed an apostrophe from CSV that other programs wrote](W530-csv-import-removes-apostrophe.md)
- [W533: `25cm` did not find `25㎝` (open on full nodes)](W533-unit-characters-are-deleted.md)
- [W624: narrow floats changed in an import, and float64 is rounded twice to float16](W624-float16-values-change.md)
- [W626: `import --mode replace` ignored `null` for an embedding in another case](W626-replace-import-ignores-null-embedding.md)
- [W630: import dropped a valid row behind a rejected one with a higher source version](W630-import-counts-displaced-row-as-imported.md)
- [W640: after `recover`, a lost field returned the encodings of its values](W640-recover-changes-field-values.md)
- [W641: a copy with `with_existing` succeeded during a restore](W641-feed-copy-during-restore.md)
- [Japanese and Korean suggestions stopped at two characters](japanese-and-korean-suggestions.md)
- [A repeated `fork` reported success, or an unknown outcome, wrongly](repeated-fork.md)
- [H343: on a full node, the drop of a text field freed nothing, and started a build that never ended](H343-text-drop-frees-no-memory.md)
- [H710: the backup of a node that 0.6.0 has filled with grouped texts does not fit an equal node (open)](H710-old-backup-of-grouped-texts-exceeds-equal-node.md)
- [H347: a node below its capacity could not rebuild its text index or restore its backup](H347-text-index-does-not-fit-after-rebuild.md)
- [H364: a repair failed at 70% of the capacity](H364-text-index-does-not-fit-after-repair.md)
- [H365: one update that cleared a text field stopped a cluster at 70% of its capacity](H365-clearing-a-text-field-fills-every-index.md)
- [H380: on a default ext4, a program of root made the reserve useless](H380-root-program-defeats-disk-reserve.md)
- [H386: a disk without free inodes drained the reserve unnoticed](H386-exhausted-inodes-drain-reserve.md)
- [H1042: a node that missed the drop and the second add of an index before the finalization is not ready (open beside 0.6.0)](H1042-index-added-again-before-finalization.md)
- [H540: a node that missed the drop and the second add of an index did not become ready](H540-readded-index-keeps-node-unready.md)
- [H600: damage that `verify` did not read stopped a later repair](H600-damage-that-verify-misses-stops-a-repair.md)
- [H671: a restart cost a full node its text index](H671-restart-costs-a-full-node-its-text-index.md)
- [R345: `OTEL_SERVICE_NAME` was ignored](R345-service-name-is-ignored.md)
- [R404: a copy of many shards expired](R404-copy-of-many-shards-expires.md)
- [H401: forwarding made every node fail queries while one node could not reach a shard](H401-forwarding-spreads-a-partial-partition.md)
- [H402: the loss of one zone stopped the shards that were moving a replica](H402-zone-loss-during-a-move.md)
- [R965: with five replicas on six nodes in three zones, a lost node was never repaired](R965-five-replicas-on-six-nodes-are-not-repaired.md)
- [R966: a healthy node stayed unready while another new node was down](R966-learner-waits-for-a-dead-partner.md)
- [U41: the destinations of moves became unready when their source failed](U41-destinations-of-a-stuck-move-are-unready.md)
- [U40: one slow disk and a purge kept new nodes without replicas](U40-slow-disk-delays-all-balancing.md)
- [U46: a cut-off node without requests stayed ready for the whole lag bound](U46-cut-off-node-stays-ready.md)
- [U35: one node with a higher state version made all others count as hung](U35-higher-state-version-marks-nodes-as-hung.md)
- [U34: `status` showed no fault while a replaced node did not yet vote in the metadata group](U34-metadata-learner-has-no-warning.md)
- [R450: an idle spare caused a false warning, and did not count for `decommission`](R450-idle-spare-counts-as-no-room.md)
- [R447: a spare of the same size did not take over in a full cluster](R447-spare-waits-beside-full-nodes.md)
- [H861: a peer that was cut off held a snapshot's slot for 25 s](H861-cut-off-peer-holds-a-snapshot-slot.md)
- [H860: a short outage during a decommission gave one zone the majority of shards](H860-decommission-during-a-zone-outage.md)
- [R462: during the upgrade from 0.5.0, Go clients sent every query to their configured endpoints](R462-upgrade-sends-all-reads-to-seeds.md)
- [R484: a conditional put got `NOT_FOUND`](R484-conditional-put-gets-not-found.md)
- [R485: the Python client refused a pandas `Timestamp` outside fields](R485-python-refuses-timestamp.md)
- [R486: one embedding name that was not UTF-8 failed a whole request](R486-invalid-embedding-name-fails-batch.md)
- [R560: the upgrade from 0.5.0 lowered a small node's capacity by more than the changelog said](R560-upgrade-lowers-capacity-beyond-changelog.md)
- [R575: the console garbled text](R575-console-garbles-text.md)
- [R576: results and the health badge were off the screen](R576-results-below-the-fold.md)
- [R577: the console lost or hid its state](R577-console-loses-state.md)
- [R660: with `--payload-columns`, each repeated row took a request](R660-import-of-repeated-merges-is-slow.md)
- [R661: the repeat of a snapshot with source versions stopped before its new rows](R661-repeated-snapshot-stops-at-unchanged-rows.md)
- [R662: a backup failed behind a proxy that buffers uploads](R662-s3-response-timeout-is-too-short.md)
- [R681: a node that had missed a schema change refused reads while the metadata group was down](R681-outdated-node-refuses-reads-without-the-metadata.md)
- [W528: a text field whose index was dropped still matched](W528-dropped-text-field-still-matches.md)
- [W570: the console showed an earlier search's results under new words](W570-console-shows-earlier-results.md)
- [W571: the console said "1000 found" for 1,875 matches](W571-console-miscounts-cut-search.md)
- [W572: the console showed estimated facets as exact](W572-console-hides-estimates.md)
- [W573: a facet's count did not predict a click](W573-facet-counts-mispredict.md)
- [W574: the console counted a record that it could not return, and offered an empty page](W574-console-offers-empty-page.md)
- [W603: reordered puts keep an embedding that the last row lacks (open)](W603-reordered-puts-keep-an-embedding.md)
- [W670: a version matched its numbers in any order, and its prefix found nothing](W670-versions-match-their-numbers-in-any-order.md)
- [W673: `chanel 5` did not find `Chanel №5`](W673-symbol-hides-the-adjacent-number.md)
- [W680: audits report a low recall for a large dense group of 4-bit codes](W680-audits-report-a-false-low-recall.md)
- [L802: two backups with `--single-writer` both succeeded (U6)](L802-single-writers-replace-a-manifest.md)
- [L801: `--trust-disk` lost writes beside a running witness that had joined later](L801-trusted-disk-ignores-a-later-witness.md)
- [W800: with 4-bit codes, searches missed the first members of a group of over 8,192 near-duplicates](W800-first-members-of-a-large-group.md)
- [W803: a text query ignored its terms after the 32nd (EXC-73)](W803-terms-after-the-32nd-are-ignored.md)
- [L804: the retry of an administrative request applied again after 256 others](L804-administrative-retry-outlasts-the-history.md)
- [W805: after a correction, the console's facet counts did not predict a click](W805-console-counts-after-a-correction.md)
- [W1040: equal hybrid searches with `group_by` differed beyond rank 1,600](W1040-grouped-hybrid-pages-differ.md)
- [W806: a hybrid search missed a record that was edited twice among many edits](W806-hybrid-search-ignores-a-gap-in-the-edits.md)
- [W807: a page that `max_distance` shortened still lacked a record within that distance](W807-short-page-misses-the-edge-of-a-cell.md)
- [W808: with 4-bit codes, a search beside a group of near-duplicates missed the original](W808-search-beside-a-group-misses-its-original.md)
- [The manual promised a cursor on every full page of a query](full-last-page-has-no-cursor.md)
- [A restore could finish without delete markers that a recovery had lost](restore-misses-lost-markers.md)
- [A simulated copy of a disk ran until the heap was full](simulation-copy-outlasts-the-heap.md)
- [H682: a cheap text search with a prefix, a correction or a synonym waited for long reads](H682-text-search-with-alternatives-waits-for-long-reads.md)
- [H690: after a power loss, every cluster with a replaced member waited for `resume`](H690-power-loss-awaits-a-replaced-member.md)
- [H691: a replacement never joined after an interrupted first start](H691-interrupted-first-start-blocks-a-replacement.md)
- [H692: no command ended the wait of a rolled-back cluster for a replaced member](H692-rollback-beside-a-replaced-member-never-ends.md)
- [H694: a poll from before a recovery left a shard unavailable](H694-earlier-reports-undo-a-recovery.md)
- [L693: `resume` lost writes beside a running witness that had joined later](L693-resume-ignores-a-later-witness.md)
- [EXC-69: an export has no delete markers (open)](EXC-69-export-omits-delete-markers.md)
- [H700: after root had used a few megabytes of its share, a purge freed nothing](H700-small-deficit-of-root-stops-the-cleaner.md)
- [H672: a backup of 0.6.0 did not fit nodes of the same size](H672-backup-of-0-6-0-needs-larger-nodes.md)
- [H701: a node that must replay large batches did not become ready on an ext4 that root has filled](H701-replay-waits-on-root-filled-disk.md)
- [W730: lost nodes served after a reboot if their repair was unfinished](W730-lost-nodes-serve-after-a-partial-repair.md)
- [W731 and W1100: lost nodes served after a reboot if they had decommissioned one of two survivors (open if they have removed all)](W731-decommission-hides-a-survivor.md)
- [H850: a run of `scripts/fleet` misses its start if a node is behind](H850-fleet-run-misses-its-start.md)
- [H468: empty 128 MiB nodes with 1,024 replicas refused five writes a second](H468-many-replicas-exhaust-request-memory.md)
- [B892: small writes to many shards took a node above its memory limit](B892-change-index-grows-with-shards.md)
- [B893: floods took a full node with 1,024 replicas above its memory limit](B893-floods-on-many-shards.md)
- [H460: one unavailable shard made the Go client refuse reads of the others](H460-unavailable-shard-starves-go-reads.md)
- [H461: while one shard was unavailable, nodes refused partial searches and other key reads](H461-unavailable-shard-starves-node.md)
- [W851: a purge that had started was reported as not started](W851-started-purge-reported-as-not-started.md)
- [R810: reads stop after two followers with full disks reboot (partly open)](R810-rebooted-full-followers-stop-reads.md)
- [W920: the Go client's `Write` ignored `parts`, so a repeat applied again](W920-go-client-drops-the-keys-of-parts.md)
- [R940: the deletion of `reset-*` undid `reset`](R940-deleted-reset-directory-undoes-reset.md)
- [H941: the backup of a cluster whose change of the language waited for memory did not fit an equal cluster](H941-backup-during-a-language-change-does-not-fit.md)
- [H944: the replacement of a full node cost it its text index](H944-replaced-node-loses-its-text-index.md)
- [L942 and W943: guards took a slow node for an absent one](L942-guards-take-a-slow-node-for-an-absent-one.md)
- [H868: `resume` crashed a node that had no metadata yet](H868-resume-crashes-a-node-without-metadata.md)
- [W900: during an upgrade, one purge or update started two jobs](W900-retried-job-starts-twice-during-an-upgrade.md)
- [H945: a restart during a change of the language cost a full node its text index](H945-restart-during-a-language-change.md)
- [R852: a full disk refused a delete that followed puts in one batch](R852-full-disk-refuses-a-deferred-delete.md)
- [L975: one failed request let `backup --single-writer` replace another backup's manifest](L975-failed-probe-replaces-a-manifest.md)
- [B976: an index checkpoint took the disk space of deletes](B976-index-checkpoint-takes-the-reserve.md)
- [H884: a read took 1.1 s when its hedge went to another silent endpoint](H884-hedge-goes-to-a-silent-endpoint.md)
- [H885: slow queries made the Go client hold back all others](H885-slow-queries-close-the-gate.md)
- [H886: in the outage of one shard, the Python client sent the reads of the others to silent nodes](H886-python-prefers-silent-endpoints.md)
- [R887: key reads did not wait for an election during an outage of the index](R887-key-outage-inherits-its-age.md)
- [H888: a part with an outdated embedding delayed the others of its combined call](H888-outdated-embedding-delays-combined-call.md)
- [B921: at the start of an outage, `allow_partial` waited for seconds](B921-partial-search-waits-for-seconds.md)
- [H922: reads without a gate made the Go client fail the reads of other shards](H922-reads-of-a-silent-shard-starve-gets.md)
- [R977: a second unfinished index failed a restore](R977-second-building-index-fails-a-restore.md)
- [R978: `verify` did not read the Raft log](R978-verify-misses-the-raft-log.md)
- [R924: puts and single deletes waited for the bulk deletes that shared their call](R924-combined-writes-wait-for-bulk-deletes.md)
- [W960: a write that had timed out in a combined call overwrote its caller's next write](W960-timed-out-part-overwrites-the-next-write.md)
- [R901: the repeat of an applied write failed after five changes of embeddings](R901-repeat-fails-after-five-embedding-changes.md)
- [W923: checking a value in the console changed how the words of `$text` or of a hybrid search matched](W923-console-click-changes-the-text-match.md)
- [H968: after a power loss, one absent metadata voter made every node unready](H968-absent-metadata-voter-makes-all-nodes-unready.md)
- [H979: a node did not start on a disk that an unfinished compaction had filled](H979-unfinished-compaction-blocks-the-start.md)
- [R840: an overload of costly searches lowered the served rate, and got cheap ones refused (partly open)](R840-costly-searches-waste-capacity.md)
- [R889: a burst of writes gets reads refused (reduced, still open)](R889-write-burst-gets-reads-refused.md)
- [H980: a purge with a large filter deadlocked all shards on a disk that root had filled](H980-purge-deadlocks-on-root-filled-disk.md)
- [W1101, W1102 and W1103: lost nodes formed a majority again after a reboot](W1101-lost-nodes-form-a-majority-again.md)
- [R1030: with five replicas, a slow leader and a failed follower hold up queries (open)](R1030-slow-leader-of-five-holds-up-queries.md)
- [CON-7: a diverged replica answers until the next comparison of digests (open)](CON-7-diverged-replica-answers-until-the-comparison.md)
- [H1000: before a finalization, the loss of a zone during a move stops a shard (open)](H1000-zone-loss-during-a-move-before-finalization.md)
- [H1001: the loss of a zone stops a metadata group of four voters](H1001-zone-loss-with-four-metadata-voters.md)
- [H1002: a shard has two voters while a replica is copied again to its own node (open)](H1002-two-voters-while-a-replica-is-copied-again.md)
- [R1060: a node refused a lower limit for keys that it had deleted](R1060-start-is-refused-for-deleted-keys.md)
- [R1061: a node that returns after many log entries needs snapshots (open)](R1061-returning-node-needs-a-snapshot.md)
- [R1062: the snapshots of `verify` have no budget (open)](R1062-verify-snapshots-have-no-budget.md)
- [R1121: counts made the Go client hold its bounded queries](R1121-counts-hold-bounded-queries.md)
- [R1123: refused pages made the Go client shed small queries](R1123-refused-pages-shed-small-queries.md)
- [W1122: the Go client replaced the key of a purge](W1122-go-client-replaces-the-key-of-a-purge.md)
- [R1004: slow syncs on a majority lower a shard's capacity (open)](R1004-slow-syncs-lower-capacity.md)
- [R1005: the Go client sends its first write twice despite `DisableRetries` (open)](R1005-go-client-sends-first-write-twice.md)
- [R1006: a Python write with a key ends after 5 minutes (open)](R1006-python-write-with-a-key-ends-after-five-minutes.md)
- [R1007: `import` rejects some CSV exports of 0.4.0 (open)](R1007-old-csv-export-is-rejected.md)
- [R1008: the drop of a text field delays counts with a text (open)](R1008-text-field-drop-delays-counts.md)
- [H1020: after a restart on an ext4 that root had filled, a purge freed nothing](H1020-replay-prevents-the-refill-of-roots-share.md)
- [R1021: no backup was possible on an ext4 that root had filled](R1021-backup-fails-on-root-filled-disk.md)
- [H1022: one large batch stopped all deletes on an ext4 that root had filled](H1022-large-batch-stops-deletes-on-root-filled-disk.md)
- [R1023: delete markers do not expire below half of the reserve (open)](R1023-markers-do-not-expire-on-a-full-disk.md)
- [H1024: a small write waited forever if root took the last blocks at that moment](H1024-write-waits-when-root-takes-the-last-blocks.md)
- [H1107: saved results stop deletes on an ext4 that root has filled (open until a restart)](H1107-saved-results-stop-deletes-on-root-filled-disk.md)
- [H1108: large purges stopped a node on an ext4 that root had filled](H1108-large-purges-stop-a-root-filled-node.md)
- [H1009: deletes stop after a program of root has filled the disk (open)](H1009-root-program-leaves-no-space-for-deletes.md)
- [U57: writes are slower while nodes are added (open)](U57-added-nodes-slow-writes.md)
- [H1106: the drop of a text field let the new text index pass a full node that was down](H1106-text-field-drop-removes-the-guard.md)
- [H981: after a restore, an unfinished change of the language passed a node that was down](H981-restored-language-change-passes-a-down-node.md)
- [H982: on a disk that root had filled, the term statistics stopped all deletes](H982-term-statistics-stop-deletes.md)
- [B853: on a starved node, a flood of refused calls accumulated outside every budget](B853-refused-calls-accumulate.md)
- [R990: at the start of an outage, exact searches with `allow_partial` are refused](R990-exact-partial-searches-are-refused-in-an-outage.md)
- [R991: cheap queries are refused because they are exact, or have a limit over 256](R991-cheap-large-queries-are-refused.md)
- [R1003: the onset of a congested link delays writes more than a stop (open)](R1003-congested-link-delays-writes.md)
- [R1010: the limit on refreshes turned `INVALID_ARGUMENT` into `UNAVAILABLE`](R1010-refresh-limit-turns-invalid-into-unavailable.md)
- [H1070: a bulk load had slower machines replaced for good](H1070-bulk-load-replaces-slower-nodes.md)
- [H1104: a former spare that was too slow left its zone without repairs](H1104-former-spare-is-never-readmitted.md)
- [R1105: an overload of large pages was never throttled](R1105-large-pages-fill-the-request-memory.md)
- [H1140: a backup by the command of 0.6.0 was restored without its text index](H1140-old-backup-command-loses-text-index.md)
- [W1120: the import of a later JSON Lines export kept values that the source had removed](W1120-json-export-keeps-removed-values.md)
- [R1141: a restore into nodes of 0.6.0 silently omitted the text settings](R1141-restore-omits-refused-text-settings.md)
- [R1050: the return of a leadership gave refused writes an unknown outcome](R1050-handover-gives-unknown-outcome.md)
- [R1051: `fork` and `recover` took a stalled node for an absent one](R1051-stalled-copy-ends-fork.md)
- [W1124: a leader that resumed after a short pause applied timed-out parts of combined writes](W1124-paused-node-applies-timed-out-parts.md)
- [W1165: a canceled part of a combined write overwrites its caller's next write (open)](W1165-canceled-part-overwrites-the-next-write.md)
- [B1080: floods of administrative calls took a starved node with 1,024 replicas above its memory limit](B1080-administrative-floods-on-starved-nodes.md)
- [R1081: `verify` took 15 s to report a full disk](R1081-verify-retries-on-a-full-disk.md)
- [H1181: a later node stopped a cluster whose rollback every voter had confirmed](H1181-waiver-outlasts-its-witness.md)
- [R1082: an overload of costly filters gets cheap searches refused (open)](R1082-costly-filters-get-cheap-searches-refused.md)
- [B1083: floods of puts and key reads can take a starved node with 1,024 replicas above its memory limit (open)](B1083-connection-floods-on-starved-nodes.md)
- [R1182: a leader on a disk that root has filled refuses large batches with a delete (open)](R1182-one-full-leader-refuses-mixed-batches.md)
- [H1183: a restart of the process renews a waiver that had ended (open)](H1183-restart-renews-an-ended-waiver.md)
- [H1220: a leader under a processor quota kept its leaderships for 13 s](H1220-quota-stalls-between-ticks.md)
- [R1182: a leader on a disk that root has filled refuses large batches with a delete](R1182-one-full-leader-refuses-mixed-batches.md)
- [H1183: a restart of the process renews a waiver that had ended](H1183-restart-renews-an-ended-waiver.md)
- [R1250: waiting administrative calls locked out `resume`, `recover` and cancellations](R1250-waiting-calls-lock-out-remedies.md)
- [R1230: a node that stalls for 20 ms of every 27 keeps its leaderships (open)](R1230-short-stalls-keep-leaderships.md)
