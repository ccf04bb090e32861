# Recovering from a lost majority

## Problem

A shard that lost two of three disks needed a backup, although an intact replica was usually far more recent. In a cluster of three,
the metadata group loses its majority at the same moment, so nothing that needs a leader can help, and empty nodes cannot join.

## Options

These were compared by reasoning, and only the last was built.

| option | why not |
|---|---|
| An offline tool that edits a data directory | It cannot compare survivors, or see that a "lost" node is running. |
| A new cluster ID for the survivors | Every node has to change at once, also those whose shards are healthy, and a node that returns never learns why it is refused. |
| A new replica ID for the survivor | It fences old members well, but the Raft log and the store must change atomically, and a mismatch means "removed" or "corrupt" at open. |
| Forced log entries, and a ban on the lost node IDs | Chosen. |

## Design

- The replica appends ordinary membership entries and one command, already committed, in a far higher term. That is one log frame,
  and the usual apply path does the rest. Its uncommitted entries are kept, because they may have been acknowledged. Other survivors stay members.
- A ban is a witnessed stamp that no log contains. The existing handshake then makes the lost node set its data aside before it
  votes. Its directory is never pruned.
- The command adds 2^40 to the shard's version and change sequence. The gap expires every earlier feed cursor and makes the index
  reconcile, through the code that handles a truncated change log. Versions stay below 2^53 for 8,000 recoveries.
- Recovered metadata skips 2^32 versions, so that it replaces any copy on a lost node.
- A lost name stays a member under an unused node ID, so joins, `decommission` and automatic replacement need no new case.
- The metadata changes last. Until then a repeated request finds the same node IDs.

## What failed

- Old cursors got `UNAVAILABLE` instead of `CURSOR_EXPIRED` until the lost nodes were replaced, because the feed waited for every
  placement target. The voters now decide.
- The ban first applied only to inbound traffic. A lost node's handshake could then show that a survivor restored from a copy was out
  of date, which would have set aside the only copy of the writes since the recovery.

## Limits

Lost nodes that reach each other and no survivor are still a majority. No protocol without clocks can stop them, so the operator must.
A shard with no surviving replica, a metadata group with none, and a split that the survivors missed are refused.
