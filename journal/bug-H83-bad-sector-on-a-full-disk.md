# H83: a bad sector on a full disk did not count as damage

**Found by** a model reviewer, because the fix of [H61](bug-H61-read-outage-retires-all-nodes.md) had changed what a test expects. It was not run on a device.

**Cause.** The probe had to store a new block, so `ENOSPC` made the volume count as unavailable.

**Fix.** The file of the last probe stays as `read-probe`, and the first start creates it. After `ENOSPC`, the probe reads that file from the device.

**Test.** The case "on a full disk" of `TestOnlyALastingReadErrorOfAnAvailableVolumeIsDamage` expects damage again, and "full and unreadable" expects none.

**Cost.** One file of 16 KiB.
