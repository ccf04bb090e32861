# H701: a node that must replay large batches does not become ready on an ext4 that root has filled

**Status:** open. **Found by** a model tester, in the fix of [H380](H380-root-program-defeats-disk-reserve.md). Release 0.6.0 fails too.

**How it showed.** An unprivileged node took batches of 3 MiB and was killed. A program of root then filled its ext4 of 600 MiB. After its restart, the node reported
a recovering replica for the 30 s of the script, and key reads got `UNAVAILABLE`, in 3 of 3 runs. If an unprivileged program filled the disk instead, the node became ready.

**Cause.** The node applies the entries after the store's last flush again. While root's share is in deficit, freed blocks are not available to the node, so it can only write into its reserve files.
These frames exceed a reserve file, which has 256 KiB on that disk, so `moveIntoReserveFile` fails and the write to `store/log/` waits. One large batch shortly before the crash is enough.

**Fix.** None has been attempted. The store could split a batch's blob frames at half a reserve file while freed space is lost,
or the reserve could keep a few files of the largest frame's size.

**Test.** `h701_replay_waits_on_root_filled_disk.py` in `test/knownbugs/scripts` is expected to fail.
