# B853: on a starved node, a flood of refused calls accumulated outside every budget

**Found by** `TestBurstOfCallsStaysInItsSockets`, which failed once on a busy machine, and in 10 of 112 runs with a fourteenth of a core.

**How it showed.** The server had up to 21,000 goroutines instead of about 1,000.

**Cause.** A call left the queue of unstarted calls when its handler began. If the holder of a lock was then preempted, the connections kept adding calls behind it.
The stacks showed the first encoding of a status, which initializes its message type under a lock, and the budget's own mutex.

**Fix.** A unary call stays in that queue until it has memory or a slot to wait for it. A refused one stays until its status is encoded.

**What failed.** Counting a call again after its refusal left the calls that wait for the budget's mutex. Leaving a refused call's removal to the end of its context
stopped all connections for 80 s in 3 of 112 runs, probably because grpc-go ends that context on a broken connection only through the reader, which was waiting for the queue.

**Test.** The same test, unchanged.
With a fourteenth of a core, it then failed in 1 of 672 runs, and exceeded 2,000 goroutines in 4. That remaining wait was not identified.
