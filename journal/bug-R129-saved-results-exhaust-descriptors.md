# R129: saved results exhaust a low limit on open files (open)

**Found by** a model tester of finished fixes. The partial fix of [R16](bug-R16-saved-results-slow-single-writes.md) makes it happen sooner.

**How it showed.** One node with 64 shards and `ulimit -n 128` took 14,000 keyed batches of 400 puts in six minutes. It then had 52 tables and 122 descriptors,
and did not become ready after a kill. a4f33246 had 17 tables and 89 descriptors, and restarted.
With a limit of 80, the node exited with `open the Raft log ...: too many open files`.

**Cause.** `resultstore.Open` leaves Pebble's `MaxOpenFiles` at its default, whatever the process's limit. `DescriptorPlan` has no share for tables.

**Test.** `test/knownbugs/scripts/r129_saved_results_exhaust_descriptors.py`, which is expected to fail.
It takes three minutes, and showed the failed restart in one of two runs.
