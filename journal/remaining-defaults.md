# Defaults and stated limits that can lose data or answer wrongly

Model testers listed these from the manual and the journal of 0.6.0. Each is fixed, or has the reason why it stays.
"Impossible" means that two situations which need different outcomes look the same to the cluster. A "trade-off" has a fix that was not built.

## Fixed

### EXC-72: concurrent updates had no order

An update of 60,000 records, a second that overwrote 600 of them, and a third that selected those ran at once. Only 112 of the 600 ended with the later value.
An update now waits for an earlier one if they set a field to different values, or if either sets a field in the other's filter. Others commute, and still run together.
`TestOverlappingUpdatesApplyInTheOrderOfTheirCreation` covers it. The order holds while the metadata's leader runs this release.

The cost is that such an update also waits while the earlier one lacks a shard or space, until that one ends or is canceled. Purges never wait, because they free that space.

### L3 with a key: an attempt outlasted the history

The metadata remembers 256 requests, and a node accepted an attempt for 315 s. One that a proxy held through 256 later requests therefore applied again.
A node now notes when it learned of each remembered request, and refuses an attempt that began before the oldest, with HTTP 428 and a new reading of its clock.
It also refuses one whose own ID is evicted after its arrival. No format changes.
`TestAttemptThatIsHeldThroughTheWholeRequestHistoryIsRefused` and `TestRequestTakesEffectOnceAlsoBeyondTheHistory` cover the two.

One case remained: the held attempt is a retry that began after the first had taken effect, and the history has dropped that request but not all that preceded the retry.
[L804](bugs/L804-administrative-retry-outlasts-the-history.md) has closed it.

### EXC-39: a put erased an unread embedding before the finalization

That exception applied to clusters with nodes of 0.5.0, which no longer run beside new ones. The code has no such condition, and the sentence is removed from the manual.

## Impossible

| id | why |
|---|---|
| EXC-14 | Two increments without a key have the same bytes as one that is retried. Only refusing every request without a key is safe, which breaks the manual's own examples. Both clients send keys, and a purge or update with a key now starts once. |
| L2 | A delayed write without `Lagbound-Call-Start` equals a new write that reuses an expired key. Telling them apart takes keys that are kept forever, on a finite disk. |
| L3 without a key | A delayed `expiry clear` equals one that the operator sends now. |
| EXC-72: no default limit | The nightly purge of millions and a mistaken filter differ only in intent. Any default limit refuses the former, which is the product's main job. |
| EXC-72: later matches | `max_count` checks the filter when the job is created, and the job deletes only records that match at their deletion. A cap during the run could not be atomic with that check, and would leave an arbitrary part of the matches. |
| EXC-72: a cancellation | A shard that cannot be reached may have committed deletes, or may still have a majority beyond the partition. The cancellation reports `OUTCOME_UNKNOWN`, and succeeds only once every shard has stopped. |
| EXC-33 | A field of future creation times has the same values as one of expiry times, and the operator has named it as such. In `expires_at`, a majority of past values is also what a correct cluster has after a long stop, so a check there would stop valid expiry. |
| U5 | A slow majority with a correct writer gives the same readings and values as a correct majority with records that expire soon. |
| EXC-35 | A finite disk cannot keep every change for a fixed time at any rate of writes. The alternative is to refuse sellers' writes for a consumer that may not exist. A consumer gets `CURSOR_EXPIRED`, and never a gap. |
| U9 | A program that overwrites a node's files in place can damage any of them. Checksums detect it, and the node then copies its replicas from the others. |

## Trade-offs

| id | the fix, and why it was not built |
|---|---|
| U6 | The default is safe, and `--single-writer` is the user's statement that no second backup runs. Without conditional writes, exclusion needs reads that reflect completed writes, which a client cannot verify. [Release 0.5.0 relied on that](backup-exclusion.md). |
| U9 | Copying blobs instead of linking them removes the second name, but not the damage from overwriting. It [writes at least a fifth more](write-once.md#results). |
| CON-7 | Checksums catch damage on disk, so a replica diverges only through a bug or faulty memory, which the fault model excludes. Comparing two replicas in every read would double the reads, and still trust the coordinator's memory. |
| U14 | Each answer is right for its node's statistics, and matches never depend on them. Equal scores at all nodes need a common version of the statistics at every instant. Each search would have to confirm that version, and would fail while its source is unreachable. |
