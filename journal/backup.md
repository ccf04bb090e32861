# Backup and restore

## Problem

A backup must be online and consistent per shard, fit under the memory limit, outlive the store's engine, and
load into any topology with its versions.

## Format and path

| option | verdict |
|---|---|
| The store's snapshot stream | Not built. It is tied to one engine and one shard range. |
| Nodes write to the location themselves | Not built. It scales with the nodes, but needs credentials and upload buffers on each, and a job in the metadata. |
| Public records in pages, through the command | Chosen. The edges already bound unary calls, and restore validates records like puts. |

The cost is that one machine carries all data. At 400 million records of 768 dimensions that is 1.2 TB, which
would justify the second option.

A page's cursor names the node that holds the snapshot, so any coordinator serves it. Resuming from the last key
on another replica would mix two moments, so a lost snapshot restarts its shard.

## S3 client

A node maps the whole binary. Resident memory of an idle node 0.7 s after its start, three alternating runs:

| client | binary | RSS, MiB |
|---|---|---|
| none | 52.9 MB | 35.3, 35.7, 36.1 |
| the AWS SDK's signer with `net/http` | 53.2 MB | 36.2, 35.9, 36.0 |
| minio-go v7.4.1 | 56.9 MB | 37.8, 38.3, 38.3 |

Parts of 16 MiB need no multipart upload, which leaves two requests. The signer is the part that is hard to get
right, so it is the only part taken from a library. The minio-go variant was compiled only for this measurement.

## Versions and repetition

Restore is a state machine command that creates absent records with given versions. Absence alone is not safe: a
delayed copy of a batch could re-create a record that a client deleted after the restore. The shard's state had
no field for "sealed", so its version counter serves: batches carry a limit 2^24 above the floor, and finishing
raises the counter to it. A first design refused batches as soon as the counter passed the floor. One write through
a node that had yet to learn of the restore would then have made the restore impossible to finish.

## Measurements

Four cores of a shared AMD EPYC VM for all nodes and the command, 512 MiB a node, 64 dimensions, a local directory.

| operation | records | time | peak RSS of a node |
|---|---|---|---|
| backup, 3 idle nodes, 157 MiB | 460,030 | 4.6, 4.5, 3.8 s | 229 MiB, from 228 before |
| backup during `bench --rate 3000` and an 8% purge, one run | 471,125 | 5.7 s | 229 MiB; highest index lag 33 ms |
| restore into 4 nodes and 5 shards, one run | 500,041 | 30.8 s | 201 MiB |

The restore's 16,000 records a second compare with 22,000 to 31,000 for the benchmark's load on three nodes, which is not
elastic. Neither direction has been profiled.

## Restoring into a cluster that was used

In 0.3.0, put, backup, patch, delete and restore gave one id the versions 1, 2, 3, 1 under a valid feed cursor.

| option | verdict |
|---|---|
| Refuse a cluster that has had a write | Not built. Undoing a wrong purge is a main use of a restore. |
| Expire the feed cursors | Not built. An old `if_version` would still match, and so would a cache keyed by version. |
| Add the cluster's highest version to each restored one | Not built. Each cycle of backup and restore doubles the versions, and from 2^24 they reach the limit of 2^52 in 28 cycles. |
| Raise each restored version to at least the cluster's highest plus 1 | Chosen. The example gives 1, 2, 3, 4, and a new cluster keeps exact versions. |

The coordinator raises the version, so no log entry changes its meaning. The minimum is read again after every node has confirmed
that it refuses writes, and no record is accepted before that. A node of 0.3.0 would ignore the minimum, so its presence refuses the restore.

A finished restore used to be recognized by its backup's ID alone, also after a purge of every record. Sealing leaves each shard at exactly
the version limit, so a highest version that equals it proves that nothing was written since. Only then does a repetition succeed without work.
