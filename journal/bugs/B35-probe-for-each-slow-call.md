# B35: feed calls on 1,024 shards took a 128 MiB node to 819 MiB

**Found by** a model tester of the fixes of H103 and W36.

**How it showed.** 300 clients called `/v1/changes` on 1,024 shards. In two runs each, a single node peaked at 819 and 462 MiB, and one of three nodes at 234 and 181 MiB.
Before those two fixes it was 550 and 150 MiB. Release 0.4.0, which reserved a page for every call, stayed at 71 MiB on three nodes.

**Cause.** Each call to a replica that took over 1 s fetched its node's report, to check that the node responds. A report lists every replica.
A profile had 1,088 such fetches in progress, and 187 MB of reports. They slowed further calls beyond 1 s.

**Fix.** These probes, and those of hedged reads, share one fetch for each node, as the calls to a leader already did.
The same load now peaks at 101 and 96 MiB, and at 115 MiB with three replicas.

**Test.** `TestSlowReplicaCallsShareTheirProbes`.

**Cost.** None measured.
