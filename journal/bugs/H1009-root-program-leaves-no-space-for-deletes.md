# H1009: deletes stop after a program of root has filled the disk

**Status:** open. **Found by** the model developer who fixed [H380](H380-root-program-defeats-disk-reserve.md).

**How it showed.** Root filled an ext4 on which it has a share of 180 MiB. After 23,600 of 100,000 deletes, the rest were `UNAVAILABLE`. With a share of 75 MiB, the node recovered in 5 of 6 runs.

**Cause.** Freed blocks refill root's share first, so the node only spends its reserve.

**Why it is open.** An unprivileged process cannot use that share. Since [H1020](H1020-replay-prevents-the-refill-of-roots-share.md), the node recovers if its reserve can refill the share,
which was the case up to 24 of 31 MiB. Beyond that, only segments without a live record are freed. In the script, the node's 25 MB of records could never cover the deficit.

The cleaner could also copy into reserve files, without a refill. That was calculated, and not built. It could spend three quarters of the reserve, in files that may stay half empty.
With a fifth of each segment live, that covers about twice the reserve. But root's share is five times the largest reserve on a disk of 100 GiB, and a program that still runs would take every gain.

**Test.** `h1009_root_program_leaves_no_space_for_deletes.py`.
