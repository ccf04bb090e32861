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

**Retention from samples.** Changes have no timestamps. The builder samples each shard's sequence and weight, at
a precision of 1/64 of either limit, and estimates bytes from the weight. The samples are in memory, so a restart can
only lengthen retention. The check for low disk space is the backstop.

## Not solved

Snapshots carry no changes, and a removed replica's log is deleted. When all replicas of a shard move, older
cursors expire early, with the explicit error. The fix is to send the retained chunks with a snapshot, which can
make a move several times larger.

## A mistake

With retention off, its task returned at once. Any task that returns ends the builder's run, so the index was
replaced in a loop. The builder's existing tests caught it.

## Measurement

Four cores of a shared AMD EPYC VM for three nodes and the consumer. `lagbound changes --no-follow --json` read
615,143 changes in 11.1, 11.6 and 12.8 s, about 52,000 a second, and the nodes' peak RSS rose by at most 2 MiB.
One consumer reads one page at a time. It has not been profiled.
