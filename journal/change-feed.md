# Change feed

## Problem

Outside consumers need every change, in order per id, across failovers and splits, without holding memory or
delaying writes.

## Decisions

**The builder's log is the feed.** Its sequences are equal on all replicas, and both halves of a split continue
them. A cursor is therefore a list of (key range, sequence), and a split only divides an entry. The range and the
sequence must come from one view of the store: a replica that answered for a whole range with a sequence from after
the split would make the other half skip changes.

**Polling, not streams.** A stream needs a buffer and flow control for each consumer, and a second memory bound at
both edges. A waiting call instead asks the shards again after 10 ms, doubling to 160 ms, and holds page memory only while it reads.
The price is up to 160 ms of latency on a quiet cluster. Waiting at the replicas was not built.

**A read barrier for every scan.** Applied changes are always committed, so safety does not need it. Without it, a
partitioned replica would report "no changes" forever.

**Payloads come from the base record.** Logging them would write each payload twice for all users. A change gets the
stored payload if the versions match, and is otherwise marked as superseded.

**Age from samples.** Changes had no timestamps then, and a leader's clock may be wrong. The builder samples each shard's sequence, at a precision of 1/64
of the duration. The samples are in memory, so a restart can only lengthen retention.

**Size from the store's segments.** The first version estimated the bytes of the changes from their admission weight.
That was wrong twice: a change keeps its whole segment, so the disk held 2.5-5 times the limit, and a restart counted
from zero. The store now sums the segments that hold changes, newest first, and names the sequences in those beyond the
limit. Subtracting their live bytes would retain more, but whole sizes also bound the changes in a snapshot. The limit
is at most a quarter of the disk, and the check for low disk space is the backstop.

With a limit of 256 MiB and 125,000 records, the log was 256-283 MiB after each of six periods of 1,500,000 changes.
With 2 GiB and 1,000,000 records, the whole store peaked at 2,185-2,683 MiB over 27,500,000 changes. That rise looked
like a leak, but in the smaller run all of the growth was saved results, which the benchmark never expires.

**Snapshots carry the retained changes.** Otherwise a cursor expires early once all replicas of a shard have moved.
The changes after the last gap follow the records, are staged like them, and join the log in the install's frame.
Checksums omit them. An ancestor's changes go into the shard's own log, so an install never rewrites an ancestor's
log, and a read searches every log that reaches its sequence. They are not filtered by range, because a shard that
was split from this one may read the same log on the recipient. The price is a larger move, whose time was not measured.
The received changes are in the newest segments, so the size limit drops other shards' changes before them.

## A mistake

With retention off, its task returned at once. Any task that returns ends the builder's run, so the index was
replaced in a loop. The builder's existing tests caught it.

## Measurement

Four cores of a shared AMD EPYC VM for three nodes and the consumer. `lagbound changes --no-follow --json` read
615,143 changes in 11.1, 11.6 and 12.8 s, about 52,000 a second, and the nodes' peak RSS rose by at most 2 MiB.
One consumer reads one page at a time. It has not been profiled.

## Partitions

A partition is an equal range of key hashes, so an id stays in it through splits, and with more shards than partitions it reads only its own.
Hashing ids modulo the count would make every partition scan every log. Where partitions share a shard, each skips the others' changes without reading their blobs.
A call examines at most 131,072 changes, and the coordinator then asks again, because an empty page must still mean that none is left.

A node's work was mostly the map of each record's fields. Encoding them directly for gRPC cut it from 13.8 to 8.3 µs a change for one cursor, and from 9.8 to 5.7 µs for eight.
On 8 cores that the nodes and clients shared, eight partitions read 6.0 to 7.1 times as fast as one cursor of 0.5.0. While other programs competed for those cores, it was 3.3 to 4.6 times.

## A copy that outlasts the retention

"Take a cursor, export, follow" fails once the export takes longer than the retention, which is about 3.5 minutes at the target's size.

| option | result |
|---|---|
| A consumer holds the log | Not built. Nodes would keep state for it, and an abandoned one would fill their disks. |
| Export one partition at a time | Not built. The consumer must follow the finished partitions meanwhile, compare versions, and choose a count that fits the retention. |
| The feed returns the records itself | Chosen, as `with_existing`. |

Each position of the cursor has the last key copied. A scan returns only the changes up to that key, and once it reaches the end of the log, it fills the page with the next records
from the same view of the store. So each record arrives once, followed by exactly its later changes, and the cursor never falls behind. No node keeps any state.
A consumer that cannot keep up with the changes never finishes its copy, and needs more partitions.

`BenchmarkCopyDuringWrites` copied 20,000,000 records without embeddings, which is a full node's number, from three nodes on 15 cores of an AMD EPYC. Two partitions took 144 s with a retention of 5 s,
beside 6,000 creates, edits and deletes a second, and one node was killed and restarted halfway. Each record arrived once, followed by exactly its later changes, and the copy ended with every acknowledged version.
That copy lasted 29 retentions. At 138,000 records a second, two partitions would copy 400,000,000 in 14 retentions of 3.5 minutes, but they could not also follow 120,000 changes a second, so that size needs more partitions.

## Times

`committed_at` is the leader's clock in the entry's header, so all replicas log the same. A change stores it only if it differs from the previous one in its chunk.
It is not forced to rise: one leader with a clock in the future would then fix every later time.
