# L11: in Python, a retry of only the failed operations applied them twice

**Found by** a model tester of clients.

**How it showed.** The responses to the last 500 of 1,500 puts were lost. Another client deleted those records, and a retry of the 500 under the same key brought them back.

**Cause.** A request's key ended with its offset in the call, so an operation's key depended on the other ids.

**Fix.** With a key from the caller, an operation's key ends with the number of earlier operations on its id. The Go client instead gathers an id's operations
in one request, which would end the streaming of iterators here. A call without a key cannot be repeated, and keeps one request for each batch.

Both clients also limited their retries only by a monotonic clock, which stops while a machine is suspended. They now check the wall clock too.

**Tests.** `test_repeated_call_may_omit_and_reorder_ids` and `test_write_is_not_retried_after_suspend`.

**Cost.** With a key from the caller, n operations on one id take n consecutive requests. A call of more than one request, or with a repeated id, must be repeated by the same release of the client.
