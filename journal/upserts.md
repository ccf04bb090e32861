# Upserts

## Problem

Every imported row was a put. Importing `id,price` erased the embedding, the payload and the other fields of each
listed record, with exit status 0. So did importing the records of a query, and Python's `read` followed by `put`,
because reads omit embeddings by default.

## What an empty value means

| input | options | choice |
|---|---|---|
| Empty CSV cell, Parquet null | clear; keep | Keep. A table has a cell for every column, so an empty one shows no intent, and a wrong guess of "clear" loses data. |
| JSON `null` | clear; keep | Clear. A JSON row can omit a key, and a patch of the API reads `null` the same way. The cost: pandas writes `null` for missing values. |
| `--payload-columns` | replace the payload; merge in the state machine; merge in the importer | Merge in the importer, with a read and `if_version`. Replacing erases the members that the file lacks. Merging in the state machine puts a JSON parser and a payload read on every replica's apply path, where their behavior could never change. |

A merged operation depends on the version that was read, so a repeated batch can differ from its first attempt. A batch's
idempotency key contains a digest of its rows. The refusal "already used for a different operation" therefore proves that
the row was applied, and the importer counts it as imported.

Three alternating imports of 200,000 CSV rows without embeddings, into three nodes on one busy 32-core machine:

| | `replace` | `upsert` |
|---|---|---|
| two fields | 1.29 s (the only run that created the records), 0.72 s, 0.78 s | 0.93 s, 0.81 s, 0.71 s |
| two fields and one payload column | 0.88 s, 0.93 s, 0.83 s | 2.12 s, 2.07 s, 2.03 s |

## Mixed releases

Release 0.3.0 ignores unknown flags of an encoded operation. With a plain flag, a 0.3.0 leader would log an upsert and
apply it as a patch, while upgraded followers create the record. So these patches are encoded with kind 0, which 0.3.0
rejects before logging, and their entries have version 3.

The first design reused the negotiation of version 2: the minimum over the members' reports, with 0 for a member that has
not reported. That is harmless for an optimization, but it refused upserts for as long as a node stayed down after the others
had restarted: a test waited 45 s without one success. Each node's version is now also in the metadata, from its join on.
Remembering the highest applied version in each shard was the alternative. It needs a new stored format, and fails for
a shard that has had no write.

Negotiating among a shard's members was also wrong, because a replica can move to a node that is not upgraded.
That [stopped a 0.3.0 node](upgrade-and-fault-review.md), so version 3 now needs every node of the cluster.

## Writing back what was read

| option | result |
|---|---|
| Return embeddings by default | Costs every reader the largest part of a record. |
| Make `embedding=None` keep the embedding in a put | A put would no longer replace. |
| Return `UNCHANGED` for an unread embedding | Changes the attribute's type, so every typed use needs another check. |
| Return an empty array of a subclass that writes recognize | Chosen for Python. The put becomes a patch with `upsert` and `replace_fields`, which is atomic. |

A protobuf record cannot tell an unread embedding from an absent one, so Go has `Update`, and its `Put` still replaces.
`replace_fields` on a patch was preferred to `keep_embedding` on a put, because a 0.3.0 node that ignores the unknown gRPC
field then keeps too much instead of erasing the embedding.

## Found on the way

With upserts in the simulated histories, the checker's exhaustive oracle found an invalid history that the checker accepted:
a conditional delete matched the unknown version of an unacknowledged write, and the record was then re-created with that same
version. The checker now learns a version from a condition that holds.
