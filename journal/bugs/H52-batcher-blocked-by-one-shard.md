# H52: one unavailable shard stopped a Go `Batcher`

**Found by** a model tester of the clients.

**How it showed.** With 6 of 12 shards unavailable, 2 or 3 of 2,000 submitted puts had succeeded after 15 s. `Client.Put` had 966 successes.

**Cause.** A batch held its worker, and all its callbacks, while any operation was retried, which lasts for `Timeout`.

**Fix.** An operation finishes as soon as its result is final. 250 ms after the first attempt that was not `OVERLOADED`, another worker replaces that of an
unfinished batch. The delay bounds the rate at which retrying batches accumulate. A finished operation counts 128 bytes toward `MaxPendingBytes` until its batch ends.

**Test.** `TestUnavailableShardDoesNotStopTheBatcher`.

**Cost.** Callbacks run one at a time. During an outage more than `MaxConcurrency` batches are retried. The waiting operations still fill `MaxPendingBytes`,
so a submitter that is fast enough is still slowed. An operation that shares a request with one of an unavailable shard waits for that response.
The first version of this fix caused [B22](B22-batcher-memory-during-outage.md) and [H68](H68-batcher-fills-request-memory.md).
