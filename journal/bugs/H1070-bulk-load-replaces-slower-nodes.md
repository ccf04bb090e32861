# H1070: a bulk load had slower machines replaced for good

**Found by** a model developer, in [the last run on 60 machines](../where-the-time-goes.md#run-3-before-the-release-7b463c64). It is a regression of the partial fix of [K40](K40-slow-replica-lags.md), and in no release.

**Symptom.** During the load of 400,000,000 listings, with `--replace-after 36s`, five nodes were marked as too slow and lost all replicas. They took all three spares,
and 18 other nodes got up to a sixth more records. The five had lost 24% to 42% of their time to their hosts. The load was over five times the job's rate.

**Cause.** Writers that ask for all they can get run at the speed of each shard's faster majority. A machine with less than about half of that speed then never gains, whatever its capacity.
The guard against overloads, which counts the impaired nodes, allows 15 of 63.

**Fix.** Admission already knows whether a shard is saturated. Nodes now report that, and the metadata leader neither counts the time nor compares backlogs while any shard is.
The rule covers the whole cluster, because a batch for several shards runs at the rate of the slowest, so the others are nearly saturated without any sign of it.
It pauses the time instead of restarting it, so that repeated bursts cannot shield a machine that is too slow for the load between them.

**Cost.** No node is replaced for its speed during a lasting overload, in which a repair would add load.

**Tests.** `TestNodeIsNotJudgedWhileWritesSaturateTheCluster`. With three node processes and a spare, one node stopped for 70% of the time, and 50 s of closed-loop writes,
the old build replaced that node and the new one did not, in one run each. The fix has not run on 60 machines.
