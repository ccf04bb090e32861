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

### U6 and EXC-73

[L802](bugs/L802-single-writers-replace-a-manifest.md) makes backups with `--single-writer` exclude each other, and [W803](bugs/W803-terms-after-the-32nd-are-ignored.md) makes every term of a query count.

## Defaults that lose nothing

### EXC-67: the upgrade finalizes itself

The finalization changes no record. Release 0.6.0 then refuses the directory and leaves it intact. The loss was in the manual, whose only way back was a backup from before the upgrade.
That was too narrow: 0.6.0 restores a backup from after the finalization, with its later writes, deletes, versions and language.
`TestPreviousReleaseRestoresABackupFromAfterTheFinalization` shows it, and the manual now describes that way. It costs an outage of the writes, which a postponement avoids.
The restore must create its cluster, because that of 0.6.0 [drops the text settings](bugs/W421-restore-drops-text-settings.md) in an existing one.

### EXC-73: `auto`, and `mean_length`

- `text` falls back to any term only if no record has all, and its response then has `text_match: any`. Its count and facets describe the same matches. `$text` is a filter, and has every record
  with all terms. The two thus differ only where `$text` is empty, and each response says which question it has answered.
- `mean_length` changes no match. Titles that tie have equal scores by the documented formula, after its rounding to a byte, and one order at every node.
  No constant suits all fields: [a default of 20](text-analysis.md) gained 0.013 of nDCG@10 on WANDS and lost 0.065 on SciFact. A mean from the data would make a record's impact depend on when a node indexed it.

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

### CON-7: a replica that diverges answers until the next comparison

Checksums catch damage on disk, and a restarted replica compares before it answers. So a running replica diverges only if its node computes a wrong value, through a bug or faulty memory.
No system can then keep every answer right for a client that talks to one node. Take two runs, in which a record's price is 5 and 7. In the first, the client's node turns 5 into 7 as it writes the response,
after any comparison with its peers. The client receives the same bytes in both, so it accepts a wrong answer in one. Only a client that asks several nodes could tell, and a plain HTTP client does not.

A system could narrow the fault, by reading each record from two replicas. That doubles the reads, and waits for the slower of two. Digests on the read barrier would not do, because a digest is
computed at the commit, and is blind to a later change in memory. Neither was built. [CON-7](bugs/CON-7-diverged-replica-answers-until-the-comparison.md) has a measurement, and a script that shows the fault.

### U14: nodes give one record different scores just after writes

A score depends on the frequencies of its terms in all records, and a write commits only the base record. So the score changes at some moment after the acknowledgment, which no client can observe.
Two searches on either side of that moment differ in every system with asynchronous indexes, even at one node. The report's 43 cases compared searches at different nodes, and each rank was right for its node's statistics.

What a system could add is an order: no old score after a new one, and current statistics for a `strong` search. Both were built in the commit "Try ordered and current term statistics for text searches".
Each text search first compared its node's digest with that of the node that builds the statistics, and a `strong` one also had that node count the terms again if any text had changed.

Three 1 GiB nodes on a shared 32-core machine held WANDS's 43,000 listings and took about 400 creates a second. One client searched at random nodes, one request at a time, in three alternating pairs of runs.

| | without | with |
|---|---|---|
| `bounded`, p50 and p99 | 1.9-2.1 and 3-4 ms | 2.6-3.1 and 42-54 ms |
| `strong`, p50 | 2.3-2.8 ms | 52-61 ms |
| slowest search while the building node is paused | 4-14 ms | 2.8-2.9 s |
| returns to an earlier score, `bounded`, in 20 s | 38-49 | 0-2 |

**It was removed.** One paused node stops every text search of the cluster, although the manual promises that matches never wait for the statistics. A count reads every shard's dictionary, so its cost grows with the
catalog, and each `strong` search would cause one. The order also stayed incomplete, probably because a copy is abandoned when its source changes. A digest that a majority confirms would survive the pause,
but each search would still wait for a copy of 2.3 MB after every build. The manual promises neither property, and the matches of typed terms never depend on the statistics.

## Trade-offs

| id | the fix, and why it was not built |
|---|---|
| U9 | Copying blobs instead of linking them removes the second name, but not the damage from overwriting. It [writes at least a fifth more](write-once.md#results). |
