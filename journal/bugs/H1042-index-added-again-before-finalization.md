# H1042: a node that missed the drop and the second add of an index before the finalization is not ready

**Status:** fixed once every node runs 0.7.0, and open beside 0.6.0. **Found by** the model developer who fixed [H540](H540-readded-index-keeps-node-unready.md).

**How it showed.** All three nodes were upgraded, but not finalized. A node of 128 MiB missed the drop, 48 MB of keywords and the add, and then reported a full index.

**Cause.** `add_counts` waited for the finalization, so the node could not tell that it had missed the changes.

**Fix.** The adds are counted at once. Release 0.6.0 ignores the member, as it does `former_embeddings`.

**What remains.** A node of 0.6.0 counts no add, and drops the counts when it updates the metadata. The schema after both changes then differs only in its version.
Treating every field as provisional before the finalization was rejected without a build: a node that is merely full suspends its provisional fields,
so each full node would lose all its field indexes at the restart that upgrades it.

**Tests.** `TestRepeatedAddIsCountedBeforeTheFinalization`. `h1042_index_added_again_by_the_previous_release.py` is the expected failure, and its `--control` failed before the fix.
