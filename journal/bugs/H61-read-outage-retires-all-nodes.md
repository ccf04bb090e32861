# H61: 2 s of read errors made every node set its intact data aside

**Found by** a model tester of the storage fixes.

**Symptom.** The storage of three nodes failed reads with `EIO` for 2 s, and accepted writes. In 3 of 3 runs all nodes retired their
data, and the cluster stayed down. 0.4.0 resumed.

**Cause.** The probe of [H10](H10-unreadable-sector.md) synced an empty file, which neither writes nor reads a data block.

**Fix.** The probe writes 16 KiB, syncs and evicts them, and reads them back. If any step fails, the `EIO` is no damage.

**Test.** The case "only writes succeed" of `TestOnlyALastingReadErrorOfAnAvailableVolumeIsDamage` fails without the fix.

**Cost.** A disk without a free block proves nothing, so a bad sector on it was repaired only once space was freed, until [H83](H83-bad-sector-on-a-full-disk.md).

**Limit.** A volume that serves new blocks, and fails an old one for over 200 ms, still looks like one with a bad sector.
