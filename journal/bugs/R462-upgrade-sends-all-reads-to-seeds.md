# R462: during the upgrade from 0.5.0, Go clients sent every query to their configured endpoints

**Found by** a model tester.

**How it showed.** Three endpoints of 15 nodes received 20% to 28% of the queries on 0.5.0, and all of them from the first upgraded node until the finalization.

**Cause.** A node of 0.6.0 announced no turns until the feature for query batches was active, and the client takes that for a small cluster.

**State.** No fix was needed. 34d8f3a3 removed that feature's gate, because nodes of 0.5.0 no longer run beside new ones. The rolling upgrade from 0.5.0 to 0.6.0 still has the fault.

**Check.** The tester's script ran once with 0.6.0 as the earlier release, on a busy machine. The three endpoints received 26% of the queries before the upgrade,
42% after one node and 33% after all, and every node received some. The project has no test for this.
