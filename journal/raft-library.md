# The Raft library

Written afterwards, from the code, its history and the experiments that preceded it. etcd raft v3.7.0 is the only
implementation that was measured or built. No comparison with hashicorp/raft, Dragonboat or a Raft of our own is on record,
so this is a choice by fit, not by benchmark.

## Problem

Each node runs several Raft groups, with one synced log and one stream per peer, under a memory cap and without cgo.

## Why it fits

| need | what etcd raft offers |
|---|---|
| A shared log and transport | It performs no I/O, so both are ours: see [raft-log.md](raft-log.md). |
| Heartbeats during a slow sync | `AsyncStorageWrites`. |
| Linearizable reads without clock leases | ReadIndex, also on followers. |
| Bounded memory | Byte limits on uncommitted, in-flight and committed entries, though only per group. |
| Admission before the log | `DisableProposalForwarding`. |
| A replaced disk that catches up before it votes | Learners. |

## Measurement

Three in-memory replicas on two cores of a shared AMD EPYC VM, with serial proposals and marshalling:

| entry | CPU |
|---|---|
| 160 bytes | 28-30 µs |
| 16,000 bytes | 84-94 µs |

A hundred times the bytes cost three times the CPU, so an entry carries many changes.

## Costs

The log, the transport, snapshots and their recovery are ours to write and test. So are these gaps:

- A follower with an empty or older disk panics, or votes and loses a committed entry. Both were reproduced before the design:
  see [restored-disks.md](restored-disks.md).
- Each ReadIndex call broadcasts heartbeats and joins an unbounded queue, so the driver batches barriers.
- Randomized election timeouts missed the failover target. Since commit d97a225, followers campaign in a fixed order.
- With asynchronous writes, a candidate could lead before its term was durable. The driver missed that until commit 4e99cc6:
  see [library-contracts.md](library-contracts.md).
