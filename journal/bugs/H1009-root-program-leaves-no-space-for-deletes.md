# H1009: deletes stop after a program of root has filled the disk

**Status:** open. **Found by** the model developer who fixed [H380](H380-root-program-defeats-disk-reserve.md).

**How it showed.** Root filled an ext4 on which it has a share of 180 MiB. After 23,600 of 100,000 deletes, the rest were `UNAVAILABLE`. With a share of 75 MiB, the node recovered in 5 of 6 runs.

**Cause.** Freed blocks refill root's share first, so the node only spends its reserve.

**Why it is open.** An unprivileged process cannot use that share.

**Test.** `h1009_root_program_leaves_no_space_for_deletes.py`.
