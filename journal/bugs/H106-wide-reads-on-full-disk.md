# H106: a node with a full disk refused reads of records with many fields

**Found by** a model tester of the fix of [B31](B31-backup-pages-exceed-memory.md), which caused it.

**How it showed.** On a 128 MiB node with a full disk, an HTTP read, query or search of 1,000 records with 64 fields and 1 kB of payload was `UNAVAILABLE`.
Release 0.4.0 answered them, also with 9 kB of payload, at a peak of 76 MiB.

**Cause.** The response could not be spilled, and the new charge for its fields exceeded the limit for one request.

**Fix.** That charge takes the budget up to that limit, which keeps concurrent requests out, but does not count toward it. The same requests then succeeded, at a peak of 83 MiB.

**Test.** `TestFieldMessagesDoNotMakeAResponseTooLarge` fails without the fix.

**Cost.** By the formula, one request at a time may hold 9.6 MB more than it has reserved.
