# Testing the promises under faults

## Problem

The promises must be checked from outside, by code that shares no logic with the server, while writes race
and outcomes are unknown. A check that raises false alarms gets ignored, and one that tolerates too much
finds nothing. The checker was written from the documents and the public API.

## Checking

**Keys (P1).** Porcupine, one register per id. A write with an unknown outcome never returns, so a lost one
is ordered last and the model can stay deterministic. A refused write has no step, so any effect of it fails.
A purge is a mandatory "delete if it matches" between its creation and `done`. That one rule catches both a
match that was left and a renewed record that was deleted.

**Returned records (P3).** Each record in a query result is added to its id's history as a read. That is
stricter than "not deleted before the query began", and needs no further logic. An id is checked first without
these reads and then with them, which tells P1 from P3.

**Omitted records (P2).** Porcupine's witness order cannot be the reference, because it places unobserved
writes arbitrarily. Instead, acknowledged versions order each id's states, and each state is closed under the
unknown writes and purges. A result must hold an id if all its possible states in the window belong there.
Ignoring every id with an unknown write would be simpler, but would widen each count's range for the whole run.

A vector is generated from a seed that its first component encodes, so a history stores 4 bytes for it and still
checks every bit.

## Injecting

| need | choice | alternative that was not built |
|---|---|---|
| partitions | a wrapper around the node's peer dialer | A TCP proxy in front of each node cannot tell the callers apart without parsing gRPC. |
| disk errors | a wrapper around `vfs.Default` | `Config.FS` also turns off the process's memory limit. |
| control | a file, and a socket that requests a reload | State sent over a socket is lost when the node executes itself again, as it does on a full disk. |
| clock jumps, planted bugs, a short Raft log | `go build -overlay` with textual patches | Switches in the product. A preloaded library cannot shift Go's clock. |

## Wrong guesses

- **One query client for each node is enough.** 200 seeds ran without a wrong answer, and then the harness missed
  three of seven planted bugs, all those of P2 and P3. During a fault that client blocked on a strong query or a
  count, so almost no bounded query ran when it mattered. With a client for each type of query, all three are found.
- **A leak is the obvious bug for P4.** The memory governor refused writes at 131 of 192 MiB, so the leak stopped.
  The planted bug is now one allocation of 200 MiB.
- **The schedules exercise snapshots.** Only for new replicas: the retained log is 320 MiB, and a run writes a few.
  `TestTruncatedRaftLog` builds a node that retains 128 KiB.

## Bugs found

| test | bug |
|---|---|
| 8 of the first 200 seeds | A node that restarted on a full disk hung for good: Pebble reported a fatal error inside `Open`, when nothing was listening for failures. |
| seed 199 | After a corrupt table was found, closing Pebble panicked, so the node exited instead of restarting. |
| replacing three disks in turn | A learner was reported as ready and serving. Wiping the next disk then left a shard without a majority. |

After the fixes, seeds 1 to 200 passed, with 1.36 million acknowledged write attempts and 375,000 answered queries.
The highest resident set size was 83 of 192 MiB. No run has produced a wrong answer.

## Times

Measured on a 32-core AMD EPYC VM that other work kept at a load average above 100, over loopback, 10 times each. The
load was the harness's own, about 1,000 writes a second, which is far below peak. Writes were probed every 20 ms.

| event | median | maximum |
|---|---|---|
| Writes to all shards resume after a leader is killed | 62 ms | 65 ms |
| ... is paused | 571 ms | 574 ms |
| ... is partitioned | 549 ms | 582 ms |
| Slowest search while a follower is paused | 84 ms | 90 ms |

A killed process closes its connections, which a failed machine does not, so expect the paused figure then.
Two earlier runs of two failures each had maxima of 131, 669, 718 and 97 ms.

## A leader that nobody can call

Feature seeds 9123, 9139 and 9160 of 200 failed in the same way. Responses on connections to one node were stalled
while its own connections worked. Its Raft streams survived, so it kept leading, and no write from another node
reached it for 45 s. No answer was wrong. A first fix listed the unanswering peers in the reports, and took about 3 s.
[peer-faults.md](peer-faults.md) describes its replacement.
