# H980: a purge with a large filter deadlocked all shards on a disk that root had filled

**Found by** a model tester, in the fix of H701. No release has it.

**How it showed.** A purge with a filter of 135 KB ran beside deletes on an ext4 that root had filled. No shard of the three nodes applied another entry, even after the space was freed.

**Cause.** The store's group must be taken before the memory for filters. A purge did so only in an entry of release 0.3.0, but since that fix any entry may commit in parts.

**Fix.** A purge takes the group first whenever its entry may need parts.

**Test.** `TestPurgeThatMayCommitInPartsWaitsForTheGroupFirst`.
