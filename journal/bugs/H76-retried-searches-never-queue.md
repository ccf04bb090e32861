# H76: retried tied searches filled the request memory before any became a long scan

**Found by** a model tester of the fix of [H64](H64-tied-searches-refuse-each-other.md).

**How it showed.** With 64,000 copies of one embedding on 128 MiB nodes, one search took 0.5 s. Of 80 HTTP clients that retried after `retry_after_ms`,
none had an answer in 60 s. A fifth of another client's cheap searches got `OVERLOADED`.

**Cause.** Each search was refused below the threshold of a long scan, so none waited for a permit, and each returned after 50 ms.

**Fix.** A request that is refused memory at least 256 candidates after its first batch waits for a permit. One that holds a permit is exempt from
the early refusals of [H69](H69-large-reads-refuse-each-other.md), because it has reserved its memory.
In three runs on a busy machine, 80, 54 and 73 of the clients finished within 93 s. Of 200 clients, 48 finished in 95 s.

**Test.** `TestScanThatIsRefusedWhileItGrowsWaitsForAPermit` fails without the wait. The exemption has no test.

**Cost.** Such a request may get its `OVERLOADED` up to 4 s later. Long scans still run one at a time at 128 MiB, and retries slow them to 1 to 2 s each, so a client's timeout can end before its turn.
