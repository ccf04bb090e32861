# How a node learns that its schema is outdated

## Problem

A node refreshed its schema only after certain errors. A request that gave none under the old schema was answered wrongly:
[W480](bugs/W480-stale-node-acknowledges-clear-without-effect.md), [W481](bugs/W481-stale-node-feed-drops-default-embedding.md) and [W526](bugs/W526-stale-node-ignores-synonyms.md).

| option | verdict |
|---|---|
| A read barrier of the metadata group for each request | It adds a round trip, and makes every request depend on that group. |
| A log entry for each change in every shard | Exact, but a schema change then fails while any shard is unavailable or has a full disk, and dropping an index is a remedy for those. |
| A version field in each peer message | A paused node is often its own replica, and hears only Raft messages. It needs a field in a dozen messages, and in each future one. |
| **An announcement in the stream** | Chosen. It precedes the next frame of each stream once, so it costs nothing while the schema is unchanged. |

## Decision

Each node keeps the newest schema version of which it has heard, and passes it on. A barrier hears from a majority of its shard, so the coordinator of a read
knows at its end of any version that this majority knew. It then fetches the schema and repeats the read once.

A write cannot be repeated after its effect, so its leader decides. Only the add of an embedding makes an accepted write wrong: the write can neither remove nor protect it.
Drops were already in the log. A leader therefore compares only the serial number of the last embedding, and other changes delay no write.
A leader that has applied a value of the new embedding has heard of it from that write's coordinator, or from the previous leader.

A node that outlives a rollback of the others announces a schema that no longer exists. Every node would have passed it on, also through restarts, and all leaders would have refused writes.
So a node that hears of a newer schema asks the metadata group, and ignores an announcement which that refutes.

## Limits

A partition that holds a coordinator and a shard's majority, but no node that has the change, still answers under the old schema. Only the second option closes that.
Nodes of 0.6.0 neither send nor read announcements.
