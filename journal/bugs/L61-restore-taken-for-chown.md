# L61: a restore in place by restic was taken for a `chown`

**Found by** a model tester of the storage fixes.

**Symptom.** A node that had written 750 MB crashed, and restic 0.18.1 restored a backup from its last 10 s over its files. Its witness was
down. It voted at once, and all 20 later acknowledged records were `NOT_FOUND`. 0.4.0 waited.

**Cause.** The fix of [H18](H18-chown-after-crash.md) assumed that an overwrite truncates the file, and so frees its sentinel. restic truncates
only a file that has grown, and a recycled Raft segment does not grow. restic also sets the attributes of the unchanged anchor, as `chown` does.

**Fix.** Segments are not recycled. Each frame increases the file's size, so a restore either truncates the file or leaves the frame.

**Rejected.** Recycled segments without a sentinel would bring H18 back on every busy node.

**Test.** `TestRestoreThatTruncatesOnlyLongerFilesIsACopy` fails without the fix.

**Cost.** The first sync of each commit also stores the file's size, as it did in a node's first 320 MiB. [Fan-out](../fan-out.md) measured about 1 ms for that.
On a busy machine with 3 nodes on ext4, the median single put took 1.5-2.3 ms before and 1.6-2.2 ms after, in three runs each.
