# R1006: a Python write with a key ends after 5 minutes

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** An iterator paused for 301 s before its last operation, and all 2,001 operations failed without being sent. Without a key, all succeeded.

**Cause.** Any call with the caller's key may be a repeat, so no request of it may outlive the saved results of that key.

**Why it is open.** [No safe fix was found](../client-limits-from-key-retention.md). Release 0.6.0 does the same.
The requests of a first call and of a repeat are equal, and so are their responses. A client that continues the first therefore continues the repeat too, which applies an operation twice once its saved result has expired.

**Attempt.** Each request got its own 5 minutes, as without a key. That took one line, and the script passed.
On one node, a call then put 2,002 records, the last one was deleted, and the call was repeated at once with an iterator that paused before that record. The pauses were real, and each case ran once.

| pause | unchanged | prototype |
|---|---|---|
| 1 s | no failure | no failure |
| 310 s or 18 minutes | 2 operations failed unsent | no failure |
| 22 minutes | 2 operations failed unsent | no failure, and **the deleted record returned** |

It was not kept, because it silently undoes an acknowledged delete where the client now reports an error. A repeat that starts later in its 10 minutes needs that much less of a pause.

**Test.** `r1006_python_write_with_key_ends_after_five_minutes.py`.
