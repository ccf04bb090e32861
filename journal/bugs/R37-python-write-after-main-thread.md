# R37: a Python thread that outlived the main thread could not write over 1,000 operations

**Found by** a model tester of the clients.

**How it showed.** `put_many` of 1,001 records raised `RuntimeError: cannot schedule new futures after interpreter shutdown`.

**Cause.** From its second batch on, a write uses a `ThreadPoolExecutor`, which refuses work once the main thread has ended.

**Fix.** If the executor refuses a batch, the caller waits for the earlier ones, and sends the rest itself.

**Test.** `test_thread_writes_several_batches_after_the_main_thread`.

**Cost.** Such a write has one request in flight instead of four.
