# R1006: a Python write with a key ends after 5 minutes

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** An iterator paused for 301 s before its last operation, and all 2,001 operations failed without being sent. Without a key, all succeeded.

**Cause.** Any call with the caller's key may be a repeat, so no request of it may outlive the saved results of that key.

**Why it is open.** [No safe fix was found](../client-limits-from-key-retention.md). Release 0.6.0 does the same.
The requests of a first call and of a repeat are equal, and so are their responses. A client that continues the first therefore continues the repeat too, which applies an operation twice once its saved result has expired.

**Test.** `r1006_python_write_with_key_ends_after_five_minutes.py`.
