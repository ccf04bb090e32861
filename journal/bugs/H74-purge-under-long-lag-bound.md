# H74: with a long lag bound, a purge deleted nothing under load

**Found by** a model tester of the fixes. Release 0.4.0 has it too.

**How it showed.** With `--lag-bound 2m`, puts of embeddings kept the index 16 to 26 s behind. A purge deleted none of 20,000 matches in 60 s. With the default bound it deleted 16,384.

**Cause.** A step waited for the index before it listed matches, and after its deletes. Its call times out after 5 s, whatever the bound.

**Fix.** If the leader's index serves but lags by over 3 s, the step reads the base store, as for a [full index](K32-full-index-purge-and-change-log.md).
It waits for its deletes until at most 3 s after its deadline. The case now deletes 2,233 records in 60 s (single runs on a busy machine).

**Test.** `TestPurgeFinishesWhileTheIndexLagsWithinALongBound`.

**Cost.** Such a purge reads every record, and is slow for as long as other writes fill the admission window.
