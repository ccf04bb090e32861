# R43: repeated or deleted long keywords kept the window of the initial rate

**Found by** model testers of the fixes. The fix of [B20](B20-new-long-keywords.md) caused it, so no release has it.

**How it showed.** Four clients put records with the same 64 keywords of 250 bytes. 52% of the operations got `OVERLOADED`, against 2% in 0.4.0.
After a restart, a purge deleted 1,400 of these records a second, against 5,400.

**Cause.** A leader charges every long keyword that a write adds or removes, but only new ones measured the rate.

**Fix.** Until 8 MiB of keywords are metered, such batches also time inserts into a scratch table. The case then had 3% refusals, and purged 5,200 records a second.
All figures are from single runs on an overloaded machine.

**What remains.** Repeated keywords still cost as much as new ones. After 500 records with new keywords had measured the rate, 45% were refused without the fix, which takes almost no samples then.

**Test.** `TestRepeatedLongKeywordsReplaceTheInitialRateBySamples`.

**Cost.** Up to 64 samples of 512 inserts after each start. A small table is faster than a large one: the case of B20 lagged by 1.0 to 1.7 s in three runs, against 1.1 s.
