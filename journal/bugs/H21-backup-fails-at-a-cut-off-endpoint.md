# H21: a running backup failed when one endpoint was cut off from its peers

**Found by** a model tester of the operator's tools.

**How it showed.** 0.2 s after a firewall cut off one of three endpoints, `backup` exited with `NOT_FOUND: the snapshot on node n1 is unreadable`.
If the packets were dropped instead, opening a snapshot there took 60 s.

**Cause.** Each page went to the next endpoint. A node cannot tell a lost snapshot from one that it cannot reach, so each of the ten attempts
met the cut-off endpoint within three pages. A snapshot was opened with 20 s for each replica, even a silent one.

**Fix.** The Go and Python clients read a snapshot's pages at the endpoint that returned the cursor, while it answers. An isolated node refuses to
open a snapshot, and a replica that answers no probe is left for the next. A fault of an endpoint thus costs at most one new snapshot of a shard.

Answering `UNAVAILABLE` for an unreachable snapshot was rejected: earlier clients would retry a snapshot whose node is gone.

**K36.** The 60 s stalls can explain its two delayed backups, which were not repeated. Its hang of `verify` did not reproduce:
on 60 idle nodes with 30,000 records it took 0.2 s, and with one of them paused it failed after 48 s and named that node. 200 nodes and a load were not tried.
For a broken link, see [H20](H20-metadata-calls-have-no-relay.md).

**Tests.** `TestPagesOfASnapshotUseTheEndpointThatOpenedIt`, Python's test of the same name, and
`TestIsolatedNodeNamesTheCauseAndKeepsTheOutcomeUnknown` failed before the fix.

**Cost.** A Go client remembers up to 8,192 cursors. A client of an earlier release still rotates its pages.
