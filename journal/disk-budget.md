# One disk budget, and what a node does on a full disk

## Problem

In 0.3.0, `ENOSPC` in the Raft log failed the node, and a start writes a new segment, so a node with a full disk restarted
once a second. With one node of three down, writes were admitted until a second disk was full, and then deletes failed too.
Four components each compared the free space with their own threshold.

## Decision

`diskspace.Budget` holds the thresholds, as one ordered list of classes. Three mechanisms are new.

| mechanism | why |
|---|---|
| Preallocated files of 4 MiB, released on `ENOSPC` | A threshold does not stop another program. With one large file, that program would get all of it at the first release. The reserve grows with the store, so that a small node takes 16 MiB. |
| File writes wait after the last one | A hung disk was already handled everywhere. A failed sync is still fatal, because it cannot be repeated. |
| A replica refuses entries at half of the reserve, and is replaced after 15 s | A node with a smaller disk than the majority's fills with committed puts. The deletes that would free it come later in the log, so waiting never ends. The leader replaces it only while the other voters are a caught-up majority. |

Rejected without building: refusing writes when any one disk is full, because a minority would block a shard; and a
read-only start, which needs a second code path in the Raft log, the store and Pebble.

## Results

Three nodes on tmpfs mounts, records of 16 KB, one run each on a shared 32-core virtual machine. No node restarted.

| case | result |
|---|---|
| 1,024 and 1,300 MiB, third node down | Puts got `CAPACITY_EXCEEDED`, all deletes succeeded, and puts succeeded within 1 s of them. |
| 1,024, 1,300 and 1,600 MiB; delete all, or half | The smallest node stopped accepting entries, and was ready 9 s and 8 s after the deletes. |
| Another program fills all three disks, and again every 5 s or 1 s | A killed node started. Reads, metrics and 6,000 deletes succeeded, and puts did once the space returned. |

## Mistakes

The first version let the cleaner wait for space like any writer. Its goroutine also removes the retired segments, so a copy that
filled the disk, for example while a backup kept those segments, could never end. Review found it. On a full disk the cleaner now
copies one segment at a time, and only if it fits. Checkpoints and tables fail instead of waiting, and delete their partial files.
