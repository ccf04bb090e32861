# L1: full disks made a shard destroy two of its three replicas

**Found by** two model testers, of membership and of storage.

**Symptom.** Two of three disks were full for over 15 s. After they were freed, both nodes destroyed their intact replicas, and the
leader acknowledged writes alone. The loss of its disk then lost every record.

**Cause.** `Planner.canDemote` required a majority of the *remaining voters*. With two voters, the leader was one. It also counted
voters that had no disk space, or that were to be replaced themselves.

**Fix.** Safety is counted over the target, which has `--replicas` nodes.

- A demotion needs healthy voters that are a majority of the target, and leaves the group at most one voter short. The second
  condition matters from five replicas on: three voters would commit with two.
- A removal, which destroys the data, needs such a majority again.
- A voter that is retired, diverged or asking for replacement is not healthy. Nor is one without disk space, which every Raft
  message now says in a flag. That includes the leader.
- With an even `--replicas`, three of four voters commit with two. Refusing that demotion would leave a diverged replica in place
  for ever, so the leader holds each result until a majority of the target has the entry (`replica/majority.go`).

The same rules close the leads about a full disk during another node's repair, and about `--replicas 2`.

**Tests.** `internal/replication/replica/majority_test.go`. Eight of its nine cases failed before the fix.

**Cost.** A second full node keeps its replica until the first has one again. With an even `--replicas`, a write during a
replacement waits for one more replica. Earlier releases ignore the flag, and their leaders keep the old rule.
