# R7: an exact search among duplicates got HTTP 413

**Found by** a model tester of queries.

**How it showed.** With 600,000 records that share an embedding, every exact search for one record was refused as too large.

**Cause.** All lower bounds are below the tied distance, so every record must be read. The coordinator kept each key until the end,
to recognize duplicates.

**Fix.** [A divided scan](W2-resumed-scan.md) keeps only the keys of the hits and of the ranges that are being scanned. The greatest length of a scan
follows from the request memory and the number of nodes asked, so that all candidates and keys fit in a third of it.

**Test.** `TestExactSearchAmongTiesNeedsBoundedMemory` and `TestDividedQueryPagesListEveryRecordOnce` fail on 0.4.0.

**Cost.** That of W2. Such a search still reads every tied record.
