# H710: the backup of a node that 0.6.0 has filled with grouped texts does not fit an equal node

**Status:** open. It is what [H347](H347-text-index-does-not-fit-after-rebuild.md), which a model tester found, leaves for data of 0.6.0.

**How it showed.** Release 0.6.0 accepts about 28,900 listings at 90% of a 128 MiB node's capacity, if each 100 share 200 rare words. Their restore into an equal node fails with `CAPACITY_EXCEEDED`.

**Cause.** A backup is in the order of key hashes, and has no trace of the order of the writes. Each term then has [an entry in nearly every segment](../text-index-size.md).

**Attempt.** Larger segments have fewer such entries, but a merge needs a spare segment. Each build ran the script once.

| least limit on a segment | `record_capacity` when the restore failed |
|---|---|
| 1 MiB, as now | 14,611 |
| 2 MiB | 19,050 |
| 4 MiB | 19,454 |

No size comes near 28,900. A larger spare would also take memory that the full nodes of 0.6.0 lack at their upgrade, so the limit stays.
Only sorting the listings by the words that they share would restore the original size, which needs a second pass over the backup.

**Test.** `h710_old_backup_of_grouped_texts_exceeds_equal_node.py`.
