# Small changes to large records

Keyword lists let a record's fields grow from at most 17 KB to 1 MiB. Two tests at the limits each found a fault.

## A record that the store cannot hold

A directory entry has 15 bits for an item's size. Two full lists of 256-byte keywords exceeded that. The write was valid and was
logged, so every replica stopped at it, again after each restart.

| option | verdict |
|---|---|
| At most 16 list fields | Tried first, for the sizes of requests and pages. It missed this limit. |
| Store large fields as a blob | A format change and a second read, for records that no marketplace has. |
| Refuse fields above 30 KiB | Chosen. The coordinator checks a request, and apply checks the result of a patch. No record of 0.3.0 is that large. |

## Memory of a batch of patches

A price patch takes 35 bytes of a log entry, so an entry holds thousands. Apply copies each record's fields about seven times, into
buffers that grow by appending, and an entry commits atomically. Twelve clients that sent 1,000 patches each, on records of 30 KB, took three
nodes with a limit of 192 MiB to 810, 811 and 1,041 MiB.

| option | verdict |
|---|---|
| The leader reads the sizes before it proposes | An extra lookup for every write, and wrong if an entry in flight enlarges the record. |
| Commit in the middle of an entry | A new stored position, which snapshots, digests and saved results would all have to respect. |
| End the entry early | Chosen. It depends only on the log and the stored fields, so every replica ends at the same operation. |

An entry ends once its operations have touched 256 KiB of fields. The first 128 bytes of each record do not count, so ordinary listings never end
an entry. The coordinator, or the purge, proposes the rest again.

The same load then stayed within the earlier peak of 113 MiB, and applied 28,000 patches instead of at most 5,000. One batch of 1,000 such patches
takes 0.5 s. The regression test reached 572 MiB before the change. These are single runs on a busy machine.

Rows are now read as each operation needs one. Price edits of ordinary records, closed-loop on one node, took 4-8% more CPU time in three alternating
pairs of runs, and from 3% less to 3% more in five later pairs with the order reversed.

Entries of versions 1 and 2 are applied whole, as 0.3.0 does. [B13](bugs/B13-upgrade-patch-memory.md) bounds their memory.
A [later review](review-results-pages.md) added the weight of removed list elements, and made the leader requeue the commands behind a full entry.
