# H64: concurrent searches that ended in a tie refused each other until their timeout

**Found by** a model tester of the fixes to search and import.

**How it showed.** With 64,000 copies of one embedding on 128 MiB nodes, 24 searches took 16 s one after another. Sent together, 14 to 21 of them still got `OVERLOADED` after 39 to 51 s of retries.

**Cause.** Since the fix of [W23](W23-ties-hide-rare-components.md) each reads every tied record. Its reservation doubled in steps up to a third of the request memory, so each was refused after most of its work.

**Fix.** A request whose candidates pass a sixteenth of the request memory is a long scan. It takes a permit, and reserves the most that they can need. Permits cover half of the memory.
Without one, it releases its memory, waits up to 3 s, and starts again. A first fix had only the reservation. With 80 clients, the requests below that threshold filled the memory, and 79 failed.

**Test.** `TestLongScanIsRefusedEarlyOrFinishes` fails without the fix. `TestConcurrentLongScansAllFinish` covers the wait.

**Cost.** A 128 MiB node coordinates one such request at a time, from about 6,000 candidates on. The others get `OVERLOADED` after that wait.
Clients that retry without a growing delay still starved each other: see [H76](H76-retried-searches-never-queue.md).
