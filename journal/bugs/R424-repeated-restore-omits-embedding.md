# R424: a repeated restore succeeded after an embedding was dropped

A model tester found it. It reported no change, although no record had the embedding.

**Cause.** A repeat compared versions and record counts, which a drop does not change.

**Fix.** A drop erases the metadata's note of the finished restore. Storing the drop count there would have needed a new format.
A drop that a node of 0.6.0 coordinates during an upgrade still goes unnoticed.

**Test.** `TestRepeatedRestoreNoticesADroppedEmbedding`.
