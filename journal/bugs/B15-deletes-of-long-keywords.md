# B15: deletes of records with long keywords, after cheap edits, exceeded the lag bound

**Found by** a model tester of the core. The fixes of B3 and B4 missed it.

**How it showed.** After 5 s of edits of short lists, deletes of records with 64 URLs each lagged by 13 s. With the default schema and two keywords of 250 bytes, one of three runs lagged by 7.4 s.

**Cause.** Every entry was one unit of work, whatever its keyword's length. In a narrow schema a leader read no record, and charged a delete nothing for its keywords.

**Fix.** [B20](B20-new-long-keywords.md) charges long keywords, also those that a write removes. A leader now also reads the records of a narrow schema while its index
has any keyword above 64 bytes. The first case lags by 0.2 to 0.3 s, and the second by 0.1 and 0.3 s.

**Tests.** `TestLongKeywordsAreChargedByTheirLength` and `TestOnlyNewLongKeywordsMeasureTheirRate`.

**Cost.** One such keyword on a node makes its leaders read each record that a write touches. A purge of 15,000 records with URL lists on 8 shards took 13.0 s instead of 6.2 s,
and 18.3 s with the fix of [B16](B16-purge-overshoots-in-each-shard.md) (single runs on a busy machine).
