# R129: saved results exhausted a low limit on open files

**Found by** a model tester of finished fixes. The partial fix of [R16](R16-saved-results-slow-single-writes.md) makes it happen sooner.

**How it showed.** One node with 64 shards and `ulimit -n 128` took 14,000 keyed batches of 400 puts in six minutes. It then had 52 tables and 122 descriptors,
and did not become ready after a kill. a4f33246 had 17 tables and 89 descriptors, and restarted.
With a limit of 80, the node exited with `open the Raft log ...: too many open files`.

**Cause.** `resultstore.Open` leaves Pebble's `MaxOpenFiles` at its default, whatever the process's limit. `DescriptorPlan` has no share for tables.

**Outcome.** R16's partial fix was undone, and the earlier code restarted in all such runs. Enough saved results could still exhaust so low a limit, which has not been shown.
There is no regular test: the script took three minutes, and showed the failure in one of two runs.
