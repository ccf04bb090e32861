# L6: a new node that joined a copy deleted records in the original cluster

**Found by** a model tester of membership.

**How it showed.** Three of four nodes were copied, and an empty node joined the copy. 30 of the 100 deletes sent to it took effect in the original.

**Cause.** The copy's metadata still held the address of the node that was not copied. Only the copied directories knew not to dial it,
and that node accepted the calls, because all IDs matched.

**Fix.** A copy begins an [incarnation](L5-recover-on-a-copy.md#fix-incarnations), whose metadata has no address of an original, and whose
calls the originals refuse. Where that has not happened yet, the update that admits a node also clears the former addresses.

**Test.** `TestNodeThatJoinsACopyNeverDialsTheOriginals` failed before the fix, in an upgraded cluster and in one that is not.

**Cost.** None beyond that of incarnations.
