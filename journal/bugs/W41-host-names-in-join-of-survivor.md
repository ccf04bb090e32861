# W41: paused lost nodes ignored a moved survivor whose `--join` had host names

**Found by** a model tester of the fix of [W38](W38-paused-lost-nodes-ignore-survivor.md), which missed this case. 0.4.0 does not have it.

**How it showed.** n1 and n2 advertised IP addresses, and were paused or partitioned. n0 was recovered at a new address, with their host names in its `--join`.
Afterwards they returned 404 for a record that n0 had acknowledged. With damaged disks, they never joined. With IP addresses in `--join`, both cases passed.

**Cause.** To decide whether it had called a lost node, the survivor resolved that node's recorded address, but not the names in `--join`.

**Fix.** It resolves both, with the comparison that an invited node already used.

**Test.** The case "host names in --join" of `TestPausedLostNodesAcceptTheInvitationOfAMovedSurvivor` failed before the fix.

**Cost.** One more round of DNS lookups in the recovery of a moved survivor, with a timeout of 1 s.
