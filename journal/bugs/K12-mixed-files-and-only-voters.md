# K12: mixed files of 0.3.0 opened, and a shard's only voter was set aside

**Found by** model testers who read the documents. A model developer tried each part on node processes.

## Fixed

**An older data log of 0.3.0.** With the `store/log` of an earlier stop, a node counted 20,500 of 40,000 records and reported no error.
The files hold no stamps, so it replayed its Raft log and skipped the writes as retries of the newer saved results.
A saved result never has a version above its shard's, so one that does is now `ErrMixedFiles`. The same directory now makes the node exit.
`TestSavedResultAboveTheShardsVersionIsMixedFiles` fails without the check, which costs one comparison per operation.

**Older saved results of 0.3.0.** If a directory checkpoint followed the missing results, the node opened, and a retry applied again and undid a later write.
Such a checkpoint has no stamp, and only the frames after it are replayed. But the frames before it hold the results too, and an older store lacks the latest.
`checkUnstampedResults` reads the last retained segment with results before the checkpoint, and returns `ErrMixedFiles` if an unexpired one is missing or shorter.
It does not restore them, because deleted frames may have held more. The directory that showed the bug now makes the node exit, and its unmixed control opens.
`TestUnstampedCheckpointRefusesOlderResults` fails without the check. Until the first new checkpoint, each start reads that segment and all between it and the checkpoint,
which is the whole data log if no write had a key. Damage in them fails the start. The cost was not timed.

**The only voter without its metadata.** After `recover`, it moved the only copy to `retired-*`, because the file `sole-replica` of
[H58](H58-only-copy-without-metadata.md) covered only `--replicas 1`. That file now exists whenever the metadata names the node as a shard's only voter.
`TestOnlyVoterWithoutMetadataIsSetAsideOnlyAfterItsRepair` failed without it. The cost is one `stat` per version of the metadata.

**The only voter on an outdated disk.** If it returned to a copy while a replacement was a learner, that learner's handshake gave `ErrStaleDisk`, and the node set aside the only copy.
Its outdated metadata is the same whether or not the learners have become voters since. It now inspects the peers that it knows, and exits if the newest metadata names it as a shard's only voter.
`TestStaleSoleVoterIsSetAsideOnlyAfterItsRepair` failed without that, for a copy from before and from after the recovery. The cost is one call per peer, with a timeout of 1 s, before an outdated disk is set aside.
By reasoning, a repaired node also exits if no peer that answers has recorded the repair yet. A later start sets its data aside.

## Fixed in 0.6.0

**Older saved results of 0.3.0 that no frame reveals.** If the cleaner has deleted the frames of all missing results, the node opened, and a retry applied again.
A script showed it with `--change-retention 1s`, and no idempotency key on any later write.
By reasoning, the same holds for results that came only from a snapshot. Such a store has the content of an intact one whose writes had no keys,
so no check of it can tell them apart. Refusing every unknown key for 10 minutes after an upgrade would stop all keyed writes.

A node now refuses only the keyed writes that may be retries: those whose `Lagbound-Call-Start` is absent or precedes its process. That lasts until one process
has run for 11 minutes, and a marker in the store carries it across restarts. `TestOnlyDataWithoutStampsRefusesUndatedWritesWithAKey` fails without it.
The check is the coordinator's, so at first it missed a retry at a node that was added during those minutes. An empty node now takes the marker from any member that it discovers,
before it asks to join, and the same test covers that. A check at the shard's leader would have needed the call's age in each peer request, and the marker in each snapshot.
Refusing joins would have delayed a repair. The check still misses a program that passes an earlier key to a new call.

## Not reproduced

**A stamp that is over 1,024 starts old.** A single node was copied, started 1,030 times, and copied again. Each of 11 files and directories, and the store
without its results, was then exchanged in both directions. All 24 mixes exited, or counted the records of their Raft log.
The newer part holds a recent stamp, which the older one lacks. Copies that both continued for 1,024 starts were not tried.
