# T14: a test read the key directory while the cleaner changed it

**Found by** the race detector, in one CI run on a busy machine.

**Cause.** `TestRestartsDoNotAccumulateSegments` counted keys without the store's lock, directly after `Open` had started the cleaner.

**Fix.** The test first waits until the cleaner is blocked. Its assertions are unchanged.
