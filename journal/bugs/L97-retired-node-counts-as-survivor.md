# L97: a node that was setting its data aside made its peers do so without any check

**Found by** the model developer of the fix of [L78](L78-restarted-copy-retires-originals.md).

**How it showed.** The script of [H107](H107-lost-node-awaits-uninvited-node.md) passed unexpectedly, in 1 of 10 runs on commit 1089ade7, and in 3 of 5 on a later build.
n2, which no `--join` connected to the moved survivor, set its data aside 60 ms after n1. By reading, an original of a recovered copy would do the same, even with a stamp that the copy lacks.

**Cause.** A lost node adopts the recovered metadata, and answers calls until it has stopped. To a peer that inspected it then, it was a survivor at its recorded address, which needs no check for a copy.

**Fix.** Discovery ignores a node whose own metadata has retired it as lost.

**Test.** `TestOriginalIgnoresAPeerThatIsSettingItsDataAside` failed before the fix.

**Cost.** H107 no longer resolves by chance.
