# Failed syncs

## Problem

When a writeback fails, Linux reports the error once, marks the pages clean and keeps them readable. A node restarts
after a failed sync, and replayed the Raft log's last frame from those pages. Its sync at open succeeded without writing
anything, so the node acknowledged an entry that a reboot then removed. A file system model with this behavior showed it
(`internal/replication/wal/failed_sync_test.go`). No real failing device was used.

## Every file that is synced

| file | after a failed sync | change |
|---|---|---|
| Raft log | The last frame was replayed as durable. Only the last can be unsynced. | Written again at open. |
| Pebble's manifest | By reading: its last record could be replayed, and the tables that it replaces deleted. | Written again at open. |
| An export's partial file | By reading: the error path synced again, and saved a checkpoint past the unwritten bytes. | The error is latched. |
| Certificates | Their directory was never synced. | It is synced. |
| Data log segments | The error is latched, the manifest does not advance, and open ignores the rest. | none |
| Manifests, checkpoints, metadata, identity, backups, a log segment's first frame | Written whole under a temporary name, and renamed only after a successful sync. | none |
| Snapshot tables, Pebble's tables | Nothing refers to them before their sync succeeds. | none |
| Directories | Synced again at open. We rely on a journaling file system to stop after a failed metadata write. | none |

## Options for the Raft log

- **Drop the last frame.** Wrong: after an ordinary crash it may have been acknowledged.
- **Record the failure in a marker, or truncate the frame.** It needs a write to the disk that has just failed, and a kill can precede it.
- **Copy the newest segment.** Right, but every restart would write a segment instead of a frame.
- **Evict the pages and replay from the disk.** Eviction is only advice.
- **Write the frame again** (chosen), after evicting its pages so that their block mapping is looked up afresh. The bytes are
  identical, so a crash during the write damages nothing. It takes the same one sync as before.

## A gap in the tests

`errorfs.ReuseForWrite` returns an unwrapped file, so no injected disk fault reached a recycled log segment or index checkpoint.
`faultinject.InterceptFS` covers them, and `TestFailedSyncsUnderLoad` fails every sync of one node.
