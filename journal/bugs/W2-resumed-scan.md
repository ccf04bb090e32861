# W2: a resumed scan missed an edited record

**Found by** a model tester of recorded bugs. [Query validation](../query-validation.md) had named the hazard.

**How it showed.** With 36,000 records at one distance, an exact search omitted the nearest record if a put moved it closer
meanwhile: 9 and 4 of 40 searches.

**Cause.** A node returns at most 32,768 candidates. The coordinator then asked for those after the last one. The record's old version
ranked after that position, and its new version before it. A sorted query with that many stale candidates had the same bug.

**Options.**

| option | result |
|---|---|
| The resumed scan also offers the rows edited since the previous one | Not built. The edit log holds 32,768 edits and belongs to one process, so a busy node or a failover would start again, perhaps without end. It also needs a protocol change. |
| Refuse such a request | Not built. An exact search among duplicates would always fail. |
| Divide the key ranges, and scan each half from its beginning | Chosen. A key's hash depends neither on the version nor on the replica, and every release serves a part of a shard. |

**Fix.** `internal/coordinator/division.go`. When a scan of the greatest length is used up, its ranges are halved. One half is scanned,
and the other is deferred until the result is final for all open scans. Hits only improve, so a finished range stays finished.
A graph search no longer turns into an exact one. Nodes still accept a position in a search, which older coordinators send.

**Other scans.** Purges, exports and `verify` resume after a key, which no edit moves. Counts and facets never resume.

**Tests.** `TestLongScanFindsRecordThatMovesBehindItsEnd` fails on 0.4.0, for an exact search and for a sorted query.

**Cost.** Only a request that uses up a scan of the greatest length pays. It scans once more for each division, and may read the deferred
half's records again. No format or protocol changes.
