# H469: a slow machine limited writes if its slowness began with a pause

**Status:** fixed. **Found by** a model tester.

**Symptom.** One node of three paused for 4 s, and then ran for a tenth of the time. The healthy nodes refused about 94% of the batches with `replica_catch_up`, although the node had reported itself slow.

**Cause.** A catch-up can make a healthy machine seem slow, so admission disregarded the verdict of a node that had been silent until it had caught up.

**Fix.** The verdict is disregarded only while the replica indexes at over half of the majority's rate. A minority also [limits no write that the majority can take](../minority-limits.md).

**Tests.** `TestMachineThatIsSlowAfterAPauseLimitsNothing` and `TestSlowMachineLimitsNoOverloadAfterAPause` in `admission`.
