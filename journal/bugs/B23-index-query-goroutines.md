# B23: the goroutines of index queries were in no budget

**Found by** a model developer who checked [K42](K42-memory-without-a-budget.md).

**How it showed.** 5,000 concurrent gRPC searches on 200 connections took a full 128 MiB node to 139 to 146 MiB.

**Cause.** An admitted query reserved 16 KiB. It also has goroutines and timers for its calls, its hedges and its isolation check.

**Fix.** An index query reserves 48 KiB more, which is an estimate. The case peaked at 124 to 128 MiB in four runs, which leaves no margin.
The rest belongs to calls that are not admitted: see [B24](B24-grpc-calls-before-admission.md).

**Test.** `TestCountReservesMemoryForEachShard`.

**Cost.** A node admits about a quarter as many small index queries at once: about 200 at 128 MiB, and 400 at 512 MiB.
