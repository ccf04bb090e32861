# K46: a replica without a leader deferred all sweeps of a restarted node

**Found by** a model tester, in the code of 0.4.0.

**How it showed.** In a test of the builder, tombstones stayed for as long as the node reported a replica that was not caught up.

**Cause.** A catch-up defers sweeps, and ended only once every replica served. One without a leader never does, nor does a diverged one.

**Fix.** A catch-up also ends once all feeds are ready and the index has had no backlog for 5 s.

**Test.** `TestReplicaThatNeverCatchesUpDoesNotDeferSweeps`.

**Cost.** A backlog that arrives after such a pause is indexed by the ordinary number of workers.
