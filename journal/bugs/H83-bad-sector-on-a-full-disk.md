# H83: a bad sector on a full disk did not count as damage

**Found by** a model reviewer, because the fix of [H61](H61-read-outage-retires-all-nodes.md) had changed what a test expects. It was not run on a device.

**Cause.** The probe had to store a new block, so `ENOSPC` made the volume count as unavailable.

**Fix.** The file of the last probe stays as `read-probe`, and the first start creates it. After `ENOSPC`, the probe reads that file from the device.

**Test.** The case "on a full disk" of `TestOnlyALastingReadErrorOfAnAvailableVolumeIsDamage` expects damage again, and "full and unreadable" expects none.

**Cost.** One file of 16 KiB.

**Check.** Another model tester of full disks found that the changed test is as strict for a stored probe, but no longer covered a full disk without one.
`TestReadErrorOnAFullDiskWithoutAStoredProbeIsNoDamage` does. Nodes upgraded from 0.3.0 and 0.4.0 started with a missing, truncated or copied probe, with retired data,
and with no other data. On a full ext4 device, a bad sector led to a repair, and a read outage did not. The build before the fix also repaired that sector.
