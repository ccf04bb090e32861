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
