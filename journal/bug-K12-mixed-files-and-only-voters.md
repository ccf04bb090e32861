# K12: mixed files of 0.3.0 opened, and a shard's only voter was set aside (partly open)

**Found by** model testers who read the documents. A model developer tried each part on node processes.

## Fixed

**An older data log of 0.3.0.** With the `store/log` of an earlier stop, a node counted 20,500 of 40,000 records and reported no error.
The files hold no stamps, so it replayed its Raft log and skipped the writes as retries of the newer saved results.
A saved result never has a version above its shard's, so one that does is now `ErrMixedFiles`. The same directory now makes the node exit.
`TestSavedResultAboveTheShardsVersionIsMixedFiles` fails without the check, which costs one comparison per operation.

**The only voter without its metadata.** After `recover`, it moved the only copy to `retired-*`, because the file `sole-replica` of
[H58](bug-H58-only-copy-without-metadata.md) covered only `--replicas 1`. That file now exists whenever the metadata names the node as a shard's only voter.
`TestOnlyVoterWithoutMetadataIsSetAsideOnlyAfterItsRepair` failed without it. The cost is one `stat` per version of the metadata.

## Open

**Older saved results of 0.3.0.** If a directory checkpoint follows the missing results, the node opens, and a retry applies again.
`test/knownbugs/scripts/k12_mixed_files_of_old_release.py` shows it. The check above cannot: a missing result looks like a new key.
Replaying the results of all retained frames was considered and not built. The cleaner may have deleted those frames.

**The only voter on an outdated disk.** If it returns to a copy while a replacement is a learner, that learner's handshake gives `ErrStaleDisk`,
and the node sets aside the only copy. Reads get HTTP 503, and the data stays in `retired-*`.
`test/knownbugs/scripts/k12_stale_sole_voter_is_set_aside.py` shows it. No fix was built. The outdated metadata is the same whether or not
the learners have become voters since. Exiting in both cases would end the automatic repair in the second, so the handshake must carry the voters.

## Not reproduced

**A stamp that is over 1,024 starts old.** A single node was copied, started 1,030 times, and copied again. Each of 11 files and directories, and the store
without its results, was then exchanged in both directions. All 24 mixes exited, or counted the records of their Raft log.
The newer part holds a recent stamp, which the older one lacks. Copies that both continued for 1,024 starts were not tried.
