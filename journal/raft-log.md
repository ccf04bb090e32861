# The Raft log and its driver

## Problem

A node runs several Raft groups in about 16 MiB. It must keep seconds of log at 40 MB/s for a follower
that is down, tell a torn tail from lost data, and never let a slow sync or a slow Apply delay a heartbeat.

## The log

Options, from an experiment before this code (16 groups, 16 KiB entries, AMD EPYC VM, ext4):

| storage | CPU per entry | p99 | RSS |
|---|---|---|---|
| own segment files, preallocated or recycled | 18-22 us | 0.8-1.2 ms | 14 MiB |
| Pebble's `record.Writer` | 21-24 us | 1.1 ms | 17 MiB |
| tidwall/wal | 96-142 us | 27-36 ms | 88 MiB |
| a second Pebble instance | 148-168 us | 9-10 ms | 54 MiB |

We chose our own segments. The decisions inside that choice were made by reasoning, not measurement:

- **One frame per sync.** Frame N+1 is written only after frame N is synced, so a damaged frame that any
  frame follows is corruption, and only the last can be torn. A random salt per segment keeps entry data
  and a recycled file's old frames from passing as a frame. A damaged last frame looks torn; see
  [restored-disks.md](restored-disks.md).
- **Segments are deleted in any order.** Deleting only the oldest lets one group without a quorum keep
  every later segment, and copying its entries forward complicates replay. Each segment starts with a
  checkpoint that lists the segments still needed, so a stuck group keeps only its own, truncation
  needs no record, and a missing file is detected.
- **Retention is 16 segments of at most 20 MiB or 16,384 entries.** The entry limit keeps the position
  tables (12 bytes per entry) near 3 MiB when entries are small. [repair.md](repair.md) extends it for members that are absent.

## The driver

- **No event loop.** The goroutine that has an input steps Raft under the group's mutex. Reads of uncached
  entries happen outside it; see [request-path.md](request-path.md).
- **Commit notices are deferred and unanswered.** etcd raft sends an empty append after each commit, and the
  follower answers it. Ours leaves with the next frame or tick and gets no answer, so an entry costs two
  frames per follower instead of four. Without a barrier, an idle follower applies up to 50 ms late.
- **A follower's barrier takes two messages instead of six** with up to three voters: its request carries
  its term, and it and the leader are a majority.
- **Snapshots bypass Raft.** The recipient suspends the group, installs, and restarts Raft through the
  code that runs after a crash, so a crash during an install has no recovery path of its own.
- **A voter is demoted before it is removed.** Otherwise the removed half of a two-voter group can destroy
  itself while the other half restarts without the commit index and waits for its vote forever.
- **Committed entries in memory are bounded per group** (512 KiB and one entry), not per node.

## Measurements

`GOMAXPROCS=4 go test -run xxx -bench . ./internal/replication/host`: three nodes in one process on a shared,
loaded 32-core AMD EPYC VM, ext4, loopback. CPU is the sum of the three nodes. Single runs with the
profiler on, unless a range is given.

| work | 1 caller | 32 callers |
|---|---|---|
| 160-byte entry | 1,330 us | 139 us |
| 16,000-byte entry | 1,466 us | 252-283 us |
| barrier on the leader | 280 us | 19 us |
| barrier on a follower | 175 us | 13 us |

System calls are 48% of the profile, and `fdatasync` alone is 20%. An entry's cost is mostly fixed, so
callers must put many changes in one. Idle, with four groups, a node used 7 ms of CPU per second.
A minimum interval between syncs has not been tried.

**Buffers.** gRPC's default pool has no size between 32 KiB and 1 MiB, and send buffers above 128 KiB were
not reused. Finer size classes and reuse, measured together in three alternating runs of 16,000-byte
entries, took 324-335 us and 121-125 KB allocated per entry to 252-283 us and 85-87 KB.

**Failover.** The first version relied on Raft's randomized timeout (500-950 ms) for a silent leader. Ten
pauses took 722 ms on average, but one took 1,696 ms, which fits a split vote: there are only ten timeouts
to draw from. Now followers give up after 500 ms and campaign in order of replica ID, 150 ms apart.
Twenty pauses took 547 ms on average and 550 ms at most. When the leader's stream closes, followers do the
same at once: 47 ms on average and 49 ms at most. These runs had equal logs on both followers; if the
first is behind, the second wins 150 ms later. Since 0.6.0, a closed stream [does not wait for a tick](crash-failover.md).
