# H87: after all nodes returned to copies, a query cursor and `export --resume` stayed `UNAVAILABLE`

**Found by** a model tester.

**How it showed.** With a cursor from after a write that the copies lacked, each page waited 8 s and failed. First pages succeeded.

**Cause.** A replica waited for its index to reach the cursor's watermark, a sequence that the shard had not given out in this history.

**Fix.** A replica that is behind a watermark passes a read barrier, which covers every change that the first page can have seen. It waits for no sequence beyond that barrier's.
Paging continues, as it does after a recovery. The pages that were already returned keep the undone values.

**Test.** `TestQueryCursorOfUndoneChangesContinuesOnCopies` failed before the fix. In the original case, the export now finishes with all 30,000 records.

**Cost.** One read barrier for a page at a replica that has not applied the cursor's watermark.
