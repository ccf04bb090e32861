# H54: deletes were refused until a hopeless rebuild had ended

**Found by** a model tester of operations.

**How it showed.** A node with 2,480,568 records restarted with 128 MiB. Deletes, which are the documented remedy, got `OVERLOADED` for 42 s after the store had opened.

**Cause.** A shard accepts deletes without a serving replica only if its replicas report a full index. They did so after a whole pass over their records, and one shard at a time.

**Fix.** The first slice that lacks memory marks every replica of the node that awaits a reconciliation. The case now waits 17 s, which the rebuild takes to fill the index (single runs on a busy machine).

**Test.** `TestFullIndexIsReportedBeforeThePassEnds`.

**Cost.** A replica whose records turn out to fit can report a full index until its pass ends. Its shard's other writes then get `CAPACITY_EXCEEDED` instead of `OVERLOADED`.
