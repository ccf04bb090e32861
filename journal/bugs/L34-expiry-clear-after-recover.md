# L34: after `recover`, a revived expiry schedule could not be cleared in time

**Found by** a model tester of the operator's tools.

**How it showed.** `expiry clear` was refused until a second node had joined, and that join started a purge of all 500 records.

**Cause.** Clearing read the clocks of a majority of nodes, as setting a schedule does.

**Fix.** Clearing reads no clock. The recovery procedure checks the schedule before it adds nodes.

**Test.** `TestSoleSurvivorClearsTheExpirySchedule` failed before the fix.

**Cost.** None measured.
