# R537: on a full disk, the repeat of an applied write was refused

**Found by** a model tester.

**How it showed.** A put succeeded, another program filled the disk, and the repeat with the same key got `CAPACITY_EXCEEDED`.

**Cause.** Saved results were read only when an entry was applied, and a leader without disk space or index memory logs no such entry.

**Fix.** After such a refusal of a write with a key, the leader passes a read barrier and reads the saved results. Applied operations get theirs, and the others keep the refusal.

**Test.** `TestFullShardAnswersARepeatWithItsSavedResults`.

**Cost.** A write with a key that is refused for capacity takes one more round of heartbeats.
