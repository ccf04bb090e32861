# B20: a burst of new long keywords after repeated ones exceeded the lag bound

**Found by** `TestAbruptChangesOfTheWorkload`, in one of 80 seeds, with a lag of 7.1 s on all three replicas. The fix of [B2](B2-burst-after-cheap-writes.md) missed it.

**How it showed.** Puts of lists of 64 keywords of 256 bytes used 3 distinct values for 5 s, and then only new ones. A bounded search returned a write 16 and 17 s after its acknowledgment.

**Cause.** Every entry was one unit of work, and both phases had the same weight. But the ordered index compares keywords with a common prefix byte by byte:

| CPU µs per list entry (80,000 entries, one run on a shared AMD EPYC) | 1 value | 3 values | 1,000 values | distinct |
|---|---|---|---|---|
| 8 bytes | 0.2 | 0.3 | 0.5 | 0.9 |
| 40 bytes, common prefix | 0.3 | 0.5 | 1.6 | 4.1 |
| 256 bytes, no common prefix | 0.6 | 0.8 | 1.3 | 4.9 |
| 256 bytes, common prefix | 0.6 | 0.9 | 4.3 | 13.1 |

**Fix.** The bytes of keywords above 18 bytes are a fourth kind of work. A leader charges all that a write adds or removes, and only new ones measure the rate.
That window and the one of changed entries hold 15% of the lag bound instead of 30%, for the remaining factor of 4. The case now lags by 1.7 and 2.4 s.
All four runs had one node, on an overloaded machine.

**Tests.** `TestLongKeywordsAreChargedByTheirLength` and `TestOnlyNewLongKeywordsMeasureTheirRate`.

The long form of the seeded test then passed 33 new seeds, with lags of at most 1.4 s.

**Cost.** Bursts on wide schemas, or of long keywords, are refused sooner. The case's first phase wrote 4,749 and 6,910 records, against 4,628 and 7,014 before. `work_windows` has one more element.

[B15](B15-deletes-of-long-keywords.md) is the same cause for deletes, and has their cost.
