# Source versions and delete markers

## Problem

With 5% of a database's events delayed and 5% repeated, 112 of 543 sold listings came back: a late put followed the delete.
A record can hold the highest source version of its id. A deleted id needs it too, for a day, and a nightly purge deletes 30,000,000.
That number has no bound, so it cannot be in memory.

## Options

| where a deleted id's version lives | result |
|---|---|
| As a record that is marked as deleted | Not built. Every record has an entry in the off-heap directory, so deletes would free no memory. Every scan and count would have to skip them. |
| In one Pebble key range, by record key | Not built. It has one lookup, but expiry needs a replicated sweep that deletes each key, and installs and splits need range deletions of their own. |
| In generations of the store of saved results | Chosen. Recovery from the data log, snapshots, `verify`, sharing between the halves of a split and expiry by range deletion all existed. |

## Decisions

**A marker is never removed.** A record takes precedence over it, and a newer marker over an older one. A create therefore writes nothing,
and only an operation on an absent record reads. A shard without markers reads nothing.

**Each marker has its time, and a generation lasts one retention.** Expiry is exact, and a lookup reads two generations. Shorter generations
would free the disk sooner, and cost a lookup each. The retention is in each entry's header, because flags may differ among replicas.

**A snapshot has only its shard's part of a shared generation**, unlike for saved results, whose keys do not belong to a range. An install first deletes that part.

**The digest has a running sum of the markers that were written**, in the shard's state. A sum of the live ones would need a scan after each split, and a subtraction
at each expiry. It finds replicas that decided differently. Pebble's checksums find damage, and `verify` compares the stored markers.

**A backup lists markers among the records**, with `deleted`. A separate list was the first plan, but a program that copies `records` would have dropped it silently.
Now such a program copies them, and gets an error only if it counts them. Their retention starts again, because logged time means nothing in another cluster.

**A restore drops the target's markers.** This was missed at first. An operator purges a cluster, restores last night's backup into it, and replays the day's events:
the markers of the purge would skip them all. The first command of a restore in each shard raises its version, which makes a delayed copy harmless.
The purge of an abort clears them too.

**A skipped operation is a saved result.** Evaluating it again in a retry could apply it once its marker has expired, after later operations of its batch.
The compact form had one unused value, an explicit version difference of 1. It now introduces a skip, or the values of an increment.

**An import combines two rows of one id only if that is exact.** With a stored version between theirs, only the later row may apply. Otherwise the batch ends between them.

## Cost

`BenchmarkDeleteMarkers` of the state machine deletes absent ids, with the 1 MiB memtable and 2 MiB cache of a 512 MiB node. About 5 µs of each figure
is the benchmark and the rest of apply. The machine was a busy 32-core AMD EPYC, on which equal runs differ by 15% or more.

| step | CPU per delete, at 3 to 5 million markers | note |
|---|---|---|
| First version | 59-78 µs | Each lookup read a whole Bloom filter from the page cache, because the filters exceeded the block cache. |
| No filters in the last level once they do not fit | 39-47 µs | One data block is cheaper. 16 µs of lookup remained. |
| Filters of the recent keys, and one bound for all older markers | 16-17 µs | An event that is newer than the bound reads nothing. This takes 128 KiB a node. |
| Level multiplier 4 instead of 10, or 8 files in level 0 instead of 4 | no change | The guess that compaction's 5 µs could be tuned away was wrong. |
| Sorted batches into the memtable | 1 µs less | |

A bound alone, without the recent filters, was not built: concurrent workers apply a delete before the slightly older creates of other batches, so those would still read.
A filter of all markers would need memory in proportion to their number.

On three nodes with 5,000,000 markers, a source version on every write added this CPU time. Each figure compares two clusters that took turns.

| build | `marketplace` | `churn` |
|---|---|---|
| Without the recent filters, 3 rounds | -2 to 18% | 21 to 40% |
| With them and sorted batches, mean of 6 rounds | 10% | 14% |
| With markers after all saved results in the key order, mean of 6 rounds | 11% | 14% |

The last step cut compaction from 9.6% to 3.2% of one profile of `marketplace`, and the totals did not confirm it. It stays, because it is one expression.
Throughput fell by 1% and 10%. The goal of 10% is thus met for throughput, and missed by 1 to 4 points for CPU time. A profile attributes about half of that to markers.
The rest may be the source version in every message, record and change, or noise. These nodes have 50 markers for each record; the target has about one. That size was not measured.

### A second attempt

The gRPC decoder reads an operation's frequent members itself, but left `source_version` to reflection. It now decodes that too. Two clusters were then profiled over two rounds of both mixes, on three busy cores,
and scaled to equal time in the index, which does the same work in both. Markers added 10.0% (18% before the scaling):

| added work | share of the CPU time without source versions |
|---|---|
| Pebble's compactions | 7.3% |
| Apply | 1.5% |
| All else | 1.2% |

So the earlier guess, that half of the cost lay in the messages, no longer holds. Markers have random keys, so each new one is merged with those of its whole generation, through a memtable of 1 MiB.

Two ways to merge less then ran side by side, on 4 cores each of a busy AMD EPYC. Cells are the added CPU time over six rounds of `marketplace` and five of `churn`. Single rounds ranged from -9% to 41%.

| build | `marketplace` | `churn` |
|---|---|---|
| As it is, with 512 MiB | 15% | 18% |
| With 8 GiB, and so a larger memtable | 12% | 13% |
| With 512 MiB, and a new generation every 8 s | 9% | 15% |

The goal is still missed, and the decoder's gain is below the noise. Short generations were not kept: they miss it too, and every create that needs a lookup would read each of them.

## Tests

The checker's register keeps a source version across deletes. Three planted mistakes each failed `TestSeededEventSchedules`: a purge that leaves no marker,
a repeat without its increment's value, and a snapshot without markers. No history is as long as the retention, so only the state machine's tests and one cluster test cover expiry.
