# L25: a node on a volume snapshot voted while its witness was down

**Found by** a model tester of the known issues.

**Symptom.** n0 and n1 acknowledged writes while n2 was down. n1 restarted on an earlier snapshot of its volume, and formed a
majority with n2. The creates were absent, and the deleted records were back.

**Cause.** `copycheck` compared only inodes and times, which a snapshot keeps.

**Fix.** The anchor file now holds what identifies the volume from outside: the WWID and serial number of its block device and of
those below it, the device-mapper UUID, the inode and birth time of a loop device's image, or the ID of a Btrfs subvolume or ZFS
dataset. If one of them was replaced, the directory is a copy, and waits for all voters. IDs that only appear or only vanish do
not count, so a degraded array or a container without `/sys` restarts as usual. Device numbers and mount IDs are not used,
because an ordinary reboot or remount changes them.

**What cannot be detected.** A rollback in place, or onto a device without any ID. Take two histories. In A, n1 loses power at the
moment of the snapshot, and nothing more is acknowledged. In B, n0 and n1 acknowledge more writes, and n1 is rolled back. In both,
n1 and n2 then start while n0 is down. Their disks and devices are equal in A and B, and no message tells them apart, because
only n0 knows. So they act alike. In A, one node of three has failed, and the fault model requires them to serve. They therefore serve
in B. Only state outside the volume could differ, and a node has no other storage.

**Tests.** `TestUnchangedFilesOnAnotherVolumeAreACopy` uses model sysfs trees, and five of its cases fail without the comparison.
The tester's script uses real loop devices. Cloud volumes, LVM, Btrfs and ZFS were not available to test.

**Cost.** A node whose volume was migrated while it was stopped waits for all voters once. The anchor has version 2.

**Closed in 0.6.0.** The machine's memory is such state, and a node without it waits: see [confirming every start](../confirmed-starts.md), which replaced
the volume IDs. `TestVolumeThatIsRolledBackInPlaceWaitsForItsWitness` fails on 0.5.0.
