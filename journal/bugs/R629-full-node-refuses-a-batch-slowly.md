# R629: a full node took over 10 s to refuse a batch of creates with lists or text

**Found by** a model tester.

**How it showed.** Python abandoned its attempts, and reported `OutcomeUnknownError` instead of `CapacityExceededError` for 1,000 creates.

**Cause.** The leader divided the write by the memory of its keywords, although the record limit would refuse each create. On a full shard the parts are tiny, and each waits for a report.

**Fix.** On a shard at its record limit, the leading operations on absent records form one part, which only the index work divides. Admission still sees their whole cost,
so they cannot take unreserved memory if a delete makes room meanwhile. The refusal of 1,000 creates takes 0.4 s with lists, and 0.1 s with text.

**Test.** `TestFullShardRefusesCreatesWithManyKeywordsInOnePart`.

**Mixed batches.** A batch that alternated such creates with puts of stored records still had many parts. With one stored record in ten, 701 of 1,000 operations ended as `OutcomeUnknownError` after 9 s.

| option | verdict |
|---|---|
| Propose all absent records first. | Coordinators take the deferred operations for a suffix, so this needs a new peer format. |
| Omit those creates from the cost of a mixed part. | They would take unreserved memory if a delete were applied before them. |
| Refuse them without the log. | A repeat must get its saved result, and a record may have been created and deleted since. |
| **Let the coordinator send the absent records first.** | Chosen. A full shard gives their deferrals the reason `INDEX_FULL`, which 0.6.0 ignores. Operations after a delete keep their order, because it may make room. |

That batch now has its 100 results and 900 refusals at the first attempt. The whole script, which first fills the node, takes 3.9 s instead of 12.4 s in one pair of runs.
The tests are `TestFullShardMarksItsDeferredCreates` and `TestDeferredCreatesAreSentFirst`.
