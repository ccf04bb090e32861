# Finding replicas that differ

## Problem

In 0.3.0, a node restored from a file-by-file copy served with 59,000 of 100,000 acknowledged records absent. Only
`verify` saw it, and two ordinary disk replacements copied the loss to every replica. Closing that one cause leaves the
next bug, and the replicas that have already diverged. The check had to be continuous, at a cost that follows the changes.

## Options

The rejected ones were reasoned about, not built.

| option | result |
|---|---|
| Run `verify`'s checksum on a timer | Reads 61 GB of embeddings on a node with 20,000,000 x 768. |
| A hash chain over applied changes | Cheap, but blind to data that differed before the chain began, and a snapshot's recipient cannot check it. |
| A sum of hashes in the state machine | Subtracting a replaced embedding needs a read of it, or a hash in every record and a new record format. |
| Sums for fixed buckets of keys | No scan after a split, but ranges do not align with buckets, and the store's checkpoint is copied without a lock. |
| Digests in the Raft log | Needs a new entry version, and writes to idle shards. |
| **A sum of hashes in the store's commit** | Chosen. The commit has the previous item, and a blob's pointer holds the CRC-32C of its content, also in data of 0.3.0. |

The sum follows the encoded shard state, where 0.3.0 ignores and drops it. Snapshots and `verify` do not include it, so
they are the same bytes in both releases. A sum is kept from the first commit, with an unknown offset. One scan of a
snapshot finds that offset while writes continue. The same step serves upgrades, splits, and a sum that a transfer or
`verify` finds to be wrong.

Replacement reuses the membership planner: the node counts as retired while it holds the diverged replica ID. Retiring
the whole node would copy all its shards, and fencing would drop a vote whose log is intact.

## What failed

- The first version compared once after a restart. Under writes, replicas commit in different batches, and that comparison
  could find no position common to all three. The replica then returned altered records in 2 of 10 runs. It now repeats the
  comparison until there is one, and did so in 0 of 10.
- A replica that a majority had once confirmed at an index ignored every later difference at that index. With both peers
  altered on an idle shard, it reported nothing. Ending the agreement once half of the voters differ was not enough,
  because the one altered peer could be the one that had agreed. Agreement is now kept for each voter.

Two rules come from reasoning about what a repair could destroy. A position includes the term, because a fenced replica has
another log at the same index, and may hold the only copy of acknowledged writes. A disputed replica sends no snapshot,
because its copy would outvote the other replica.

## Measurements

Three local nodes on a busy 32-core AMD EPYC, alternating with a build that has the digests compiled out.

| measurement | without | with |
|---|---|---|
| `BenchmarkDigestOfFieldEdit`, ns per edit and replica | | 72, 67, 69 |
| `bench --nodes 3 --records 50000 --mix price-edit --duration 10s`, µs of CPU per change | 187, 197, 173 | 208, 193, 192 |
| Idle CPU, % of a core per node, both clusters at once | 1.89, 2.06, 1.86 | 2.13, 2.11, 1.91 |

The medians of `bench` differ by 3%, and the runs of one build by up to 14%, so it does not resolve the cost.

Two clusters of 0.3.0 with 100,000 records were upgraded one node at a time under 83,000 puts, patches and deletes, and then
split from one shard into four. The intact one reported nothing. The other had the replica with 41,000 records. It was disputed
once two nodes were upgraded, refused to answer 0.7 s after the third started, and had a new snapshot 2.0 s later.
