# H93: a purge whose listing outlasted the timeout of a step deleted nothing

**Found by** a model tester of the core.

**How it showed.** On one shard of 600,000 records with 64 tags, a purge with an `$or` of 16 long lists had deleted none of 100 matches after 60 s.
Its scans held all scan memory, so 96 of 106 cheap queries were `OVERLOADED`.

**Cause.** A listing asked the index for the next 2,048 matches in the whole shard. With few matches that is one long scan, which the step's call cancels after about 6 s.
Only deletes advanced the cursor, so each step repeated it.

**Fix.** A listing covers a key range, and the cursor advances to its end. The first has about 65,536 records, and each later one is scaled to take 200 ms, down to 2,048 records.
The leader keeps that size between steps, also after a timeout. A page that is read from the base store ends after 700 ms. No format changes.
In two runs on a busy machine, the case now ended after 29 and 10 s, and 1 of 238 cheap queries was refused.

**Elsewhere,** from reading only. Backup pages are bounded in size and resume at a key. `verify` waits for as long as a node responds.
The expiry check counts one integer range, which is the cheapest scan. A dry run is a count: beyond the lag bound plus 3 s it fails with an error.

**Tests.** `TestPurgeAdvancesInSmallerRangesAfterAListingTimesOut`, `TestSlowStoreScanEndsItsPageEarly`.

**Cost.** One more log entry for each range that has fewer than 2,048 matches. Shards of up to 65,536 records with fast listings have none.
