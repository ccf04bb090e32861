# R28: after a restart, puts with unchanged embeddings were refused

**Found by** a model tester of the fixes to admission, before any release.

**How it showed.** After a rolling restart, three nodes refused a third of 3,000 puts/s that repeated stored embeddings of 768 dimensions.
They refused none before the restart, and neither did release 0.4.0 after it.

**Cause.** Since the fix of [B2](B2-burst-after-cheap-writes.md), a leader charges each embedding as an insert, but the index timed only new ones.
A restarted index therefore kept its low initial rate, which gives a window of 390 such embeddings.

**Fix.** Until it has 2,048 samples, or one for each slot, the index times a graph search for each repeated embedding.
In a graph of 24,000 embeddings of 768 dimensions, that rate was 0.9 to 1.3 times the rate of inserts.

**Test.** `TestLoadedIndexMeasuresGraphWorkOnRepeatedEmbeddings` fails without the fix. The original load now has no refusals.

**Cost.** At most 2,048 searches after each start. The first writes after a start still meet the initial window.
