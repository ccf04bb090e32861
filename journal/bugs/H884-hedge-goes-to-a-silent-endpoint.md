# H884: a read took 1.1 s when its hedge went to another silent endpoint

**Found by** a model developer, in runs with a silent zone.

**How it showed.** When a zone stopped responding, a few of a Go client's reads took about 1.1 s, and the others under 50 ms.

**Cause.** A hedge may go to another node of the same zone, which the client has not yet found silent. Hedges run one at a time, and each was abandoned only after 1 s of silence.

**Fix.** A read's hedge gets 100 ms and four round trips to answer a probe. That time doubles with each hedge that it ends, so a starved node still gets to answer. The first attempt continues meanwhile.

**Test.** `TestReadSoonLeavesAHedgeWhoseEndpointIsSilentToo`, in virtual time.
