# H23: small patches of large records used up the disk reserve

**Found by** a model tester of the known issues.

**How it showed.** On nearly full disks, price patches of 28 KiB records used up the reserve on 2 or 3 of 3 nodes.

**Cause.** Admission charged a patch its own bytes, but a patch rewrites all of its record's fields.

**Fix.** A patch is also charged the size of the stored fields. If the schema limits them to 1 KiB, it is charged the schema's maximum, without a read.

**Test.** `TestRewrittenBytesCountAgainstTheDiskWindow` fails without the fix. In the original case, 3 nodes used up their reserve
before the fix, and 1, 0 and 0 after it. Admission follows a majority, so one node can still do so.

**Cost.** Patches are refused earlier on a nearly full disk.
