# R383: delete markers that had filled a disk never expired

**Found by** a model tester, on release 0.6.0.

**How it showed.** Creates got `CAPACITY_EXCEEDED` for three retentions after markers had filled the disk.

**Cause.** Markers expire by logged time, and a refused write logs none. Only a changed record led to `DeleteGarbage`.

**Fix.** An idle leader logs an entry without commands, eight times in a retention and at least once a minute, while its shard has markers or after a refusal for capacity. Release 0.6.0 applies such an entry.
The store's maintenance deletes a generation within 5 s after the states drop it. That covers saved results too.

**Test.** `TestDeleteMarkersOfAnIdleShardFreeTheirSpace`, and the store test of [H385](H385-marker-compaction-fills-disk.md).

**Cost.** One entry a minute for each idle shard with markers.

## A memtable that is never flushed

**Found by** a model developer. After a restart on a disk full of markers, their space was not freed in 2 of 6 runs, although they had expired.

**Cause.** The compaction of a deleted generation waits while Pebble has a second memtable, which was taken for a pending flush. But Pebble's first memtables are small,
and it flushes none until they total half of the configured size. A node that refuses writes never gets there.

**Fix.** The store then requests that flush. The space was then freed within 14 s in all of 12 runs.

**Test.** `TestCompactDeletedFreesSpaceBesideAnIdleMemtable`.
