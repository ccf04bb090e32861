# H65: the last part of a divided write was refused in every retry

**Found by** `TestListsOfNewKeywordsStayWithinTheMemoryLimit`, which failed in most runs. The fix of K44 caused it, so no release has it.

**How it showed.** On a nearly full node, a batch of 1,000 puts that was retried whole had `OVERLOADED` results for 60 s.

**Cause.** A leader divides such a batch. Its large parts wait for keyword memory, but a small request was refused at once. Each retry filled the window with the earlier parts again, just before the small last one.

**Fix.** A request also waits if it arrives within 500 ms of the admission of a large one.

**Tests.** That test, and `TestSmallRequestAfterALargeOneWaitsForKeywordMemory`.

**Cost.** Beside large batches on a nearly full node, a small write may wait 500 ms before it is refused.
