# H368: typo corrections ran outside every limit, and caused elections

**Found by** a model tester.

**How it showed.** With 100 clients at each node that searched for 32 unknown words, half of the key reads and writes failed. Searches with a `timeout_ms` of 200 took up to 16 s.

**Cause.** The coordinator searched the term statistics, and analyzed the candidates' texts, without a context or a queue.

**Fix.** One `textMeter` per request counts the estimated work of corrections, completions and analyses. After 1 ms between two peer calls, the request needs one of a few slots, or gets `OVERLOADED` after 500 ms.
It then checks its context and yields to other goroutines after each further millisecond. A request whose meter has ended it always fails, so no answer rests on a partial search.

A limit on the states that one request visits was not built, because it would cut corrections on an idle node too. The work is counted instead of timed, so that load does not move cheap requests into the queue.

**Test.** `TestLongWorkOnTextNeedsASlotAndEndsWithItsRequest` and `TestEverySearchEndsWhenItsMeterDoes`.

**Cost.** Requests with more than 1 ms of such work in a step share half of a node's processors.
