# L78: a restarted recovered copy retires the originals, although its own original ran after the copy

**Found by** a model tester of the operator's tools. It is open, and no fix was tried.

**How it showed.** n0 was stopped, copied and started again, and then all three nodes were killed. The copy was recovered with n1 and n2 in its `--join`, and stopped.
n1 and n2 started and acknowledged a write. When the copy restarted, they moved their data to `retired-*`, in 2 of 3 runs, and in 0 of 3 if the copy kept running.
So running the original after the copy is no workaround for [L75](bug-L75-recovered-copy-invites-originals.md).

A node that was down while the original ran was retired even by a copy that never restarted, in 3 of 3 runs. The checked record survived those runs.

**Cause.** Not established. n1 and n2 may lose the stamp that they witnessed once they run without n0, or the copy's restart may defeat the check of stamps.
The control changes both the restart and the timing.

**Test.** `l78_restarted_copy_retires_originals.py` is expected to fail.
