# H64: concurrent searches that ended in a tie refused each other until their timeout

**Found by** a model tester of the fixes to search and import.

**How it showed.** With 64,000 copies of one embedding on 128 MiB nodes, 24 searches took 16 s one after another. Sent together, 14 to 21 of them still got `OVERLOADED` after 39 to 51 s of retries.

**Cause.** Since the fix of [W23](bug-W23-ties-hide-rare-components.md) each reads every tied record. Its reservation doubled in steps up to a third of the request memory, so each was refused after most of its work.

**Fix.** A request whose candidates pass a sixteenth of the request memory reserves the most that they can need, or is refused then.

**Test.** `TestLongScanIsRefusedEarlyOrFinishes` fails without the fix.

**Cost.** A 128 MiB node coordinates one such request at a time, from about 6,000 candidates on. The others get `OVERLOADED` with a delay of 1 s.
