# Cluster metadata

## Problem

Members, schema, placement and purge jobs must be consistent, reach every node quickly, and stay off the data path. The
cluster must also be created exactly once by nodes that know only a few addresses.

## Decisions

The alternatives below were compared on paper, not built.

- **One document under compare-and-swap**, not a log of typed commands. The state machine only compares versions, so all
  logic runs in the proposer, need not be deterministic, and can change between releases. The cost is that every change
  sends the whole document to every node, so it is compressed.
- **At most once.** The document keeps the random IDs of its last 64 updates. A proposer whose response was lost repeats
  the same swap and looks for its ID in the result.
- **Init is single-decree Paxos whose quorum is every reachable node.** A lock on the lowest node ID would need a timeout
  to survive its holder, and a majority is undefined before there are members. With all reachable nodes as the quorum,
  two proposers agree if they share one node, and a repeated init completes an interrupted one. Two sets of nodes with no
  contact can still each be initialized; `--expect-nodes` prevents that.
- **A node creates empty replicas only for its first state**, and only for groups whose range and configuration are still
  the initial ones. Everything else arrives as a snapshot.
- **Push, then pull.** The leader pushes each version, with one call per node in flight, and its poll finds the nodes that
  missed one. A node that has not been polled for three seconds asks a few seeds and members. That one path covers stale
  copies, changed addresses, and telling a retired or decommissioned node. An idle node answers one poll a second and
  sends nothing, at any cluster size.
- **The leader invites silent addresses**, by name, because a wiped seed has no `--join` address but its own.
- **Replacement is refused if it would cost a group its majority.** A node started on the wrong, empty directory looks
  the same as one that lost its disk, and retiring the old ID cannot be undone. The empty node keeps retrying, and logs why.
- **Downtime is counted by the current leader only**, in bounded steps, so a new or paused leader delays a repair but
  never hastens one.
- **A split is recorded twice**: the new ID before the request, and the new range after a replica reports it. The request
  names the range, so any leader can repeat it.

## Measurements

All nodes in one process on 6 cores of a shared AMD EPYC VM, with real transports and Raft groups, in-memory disks and
empty shards. One run each; distribution is the median of 9 updates, from the call until the last node has the state.

| nodes | init | encoded state | distribution | idle CPU per node, Raft included |
|---|---|---|---|---|
| 6 | 0.12 s | 0.7 KB | 5 ms | 8.3 ms/s |
| 60 | 0.29 s | 3.4 KB | 26 ms | 4.6 ms/s |
| 200 | 0.61 s | 11 KB | 140 ms | 4.5 ms/s |

An idle cluster writes no new version. On 2 cores, 57 nodes joined a cluster of 3 in 0.7 s, and it reached 60 shards in 20
copysets after 80 s. The first copyset sends every shard, two at a time, which sets that duration.

## Wrong guess

Reports at an index that was already observed were ignored as old. A shard whose last initial replica appeared with no
new log entry then kept its list of initial nodes. The power-loss test of init found it, under the race detector.
