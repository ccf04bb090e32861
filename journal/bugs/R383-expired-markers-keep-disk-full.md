# R383: delete markers that had filled a disk never expired

**Found by** a model tester, on release 0.6.0.

**How it showed.** Creates got `CAPACITY_EXCEEDED` for three retentions after markers had filled the disk.

**Cause.** Markers expire by logged time, and a refused write logs none. Only a changed record led to `DeleteGarbage`.

**Fix.** An idle leader logs an entry without commands, eight times in a retention and at least once a minute, while its shard has markers or after a refusal for capacity. Release 0.6.0 applies such an entry.
The store's maintenance deletes a generation within 5 s after the states drop it. That covers saved results too.

**Test.** `TestDeleteMarkersOfAnIdleShardFreeTheirSpace`, and the store test of [H385](H385-marker-compaction-fills-disk.md).

**Cost.** One entry a minute for each idle shard with markers.
