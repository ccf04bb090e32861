# R404: a copy of many shards expired

**Found by** a model tester.

**How it showed.** A feed with `with_existing` on 512 shards got `CURSOR_EXPIRED`, although its consumer was ten times as fast as the writes.

**Cause.** Existing records filled each page from the first 8 shards, so a shard's position advanced only on its turn.

**Fix.** A page reads the copied shards first, then the partly copied ones, and only then begins others, so few are partly copied at a time.
A shard whose copy has not begun needs no changes, and takes the position from its probe, which every page already made.

**Test.** `TestCopyKeepsThePositionOfEveryShardWithinTheRetention`.

**Cost.** A page reads the log of every copied shard that has changed, as it does after the copy. In the first version the probes ran ahead in several rounds,
and on an overloaded machine 3 of 6 runs of the script failed in their setup, two of them with a stall of over 5 s. With one round, 3 of 3 passed.
A recovery no longer expires a copy that has not reached the recovered shards. That copy is still right.
