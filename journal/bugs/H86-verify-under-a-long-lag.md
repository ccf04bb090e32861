# H86: `verify` failed while an index lagged by over a minute

**Found by** a model tester of the fix of H74.

**How it showed.** With `--lag-bound 10m` and a lag of 70 to 104 s, `verify` failed after 310 s with "has no snapshot for checksum".

**Cause.** A node waited for its index before it claimed the checksum's snapshot, which expires after a minute.

**Fix.** It claims the snapshot first.

**Test.** `TestVerifyClaimsItsSnapshotBeforeItWaitsForTheIndex`.

**Cost.** The snapshot keeps overwritten data on disk during that wait.

**What remains.** Each record that changes during `verify` costs a scan of the unindexed changes. With saturating puts on a busy machine, the case above had no result after 700 s.
In a second run it succeeded 30 s after the puts stopped. With a bound of 2 minutes it took about 260 s under load, as it did before the fix.
