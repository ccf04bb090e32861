# H72: intermittent read errors made nodes set intact data aside

**Found by** a model tester of the storage fixes.

**Symptom.** For 5 s, 70% of the device reads of three nodes failed with `EIO`. In one run all retired their data, and the cluster stayed down. In another, one did.

**Cause.** The fix of [H61](H61-read-outage-retires-all-nodes.md) required only two successful probes between three failed reads, which occurs by chance.

**Fix.** It requires 16 such pairs. If reads and probes fail independently at one rate, their probability is at most 4^-16.
They must be at one offset, because a large read would add up the failures of its pages. A model tester found that by reading:
346 starts on a device that failed 10-30% of its reads did not show it.

**Test.** `TestIntermittentReadErrorsAreNoDamage` and `TestErrorsAtDifferentOffsetsOfOneReadAreNoDamage`.

**Cost.** A bad sector is reported after 17 reads and 1.6 s of delays, instead of 3 reads and 200 ms.

**Limit.** A volume that serves every new block, and fails an old one for that long, still looks like one with a bad sector.
