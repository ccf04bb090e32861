# R643: scheduled expiry stopped without a warning while half of the members were down

**Found by** a model tester.

**How it showed.** Three nodes held all replicas, and their three spares were stopped. No purge started, and `status` had no warning about it.

**Cause.** The cluster's time needed a majority of all members, including spares and replaced nodes. The warning was omitted if fewer than that had reported.

**Fix.** A node that is down counts only if it holds a replica. `status` now warns whenever a due purge cannot start, and whenever a job waits for space.
The causes that follow from the metadata are computed by the coordinator of `status`. The others are in the report of the metadata's leader, which has met them.
A previous purge that is still running is a warning only a minute after the due time.

**Test.** `TestStoppedNodesWithoutAReplicaDoNotStopExpiry`, `TestEveryObstacleOfADueExpiryHasAWarning` and `TestReportNamesAnUpdateThatWaitsForSpace`.

**Cost.** While its spares are down, a cluster tolerates only as many wrong clocks as one without spares.
