# W527: corrections stayed out of date after an edit that keeps the stem

**Found by** a model tester.

**How it showed.** Among 51,000 records, `painted` became `paintings`, and `paintimgs` found nothing 45 s later.

**Cause.** The producer discarded a build whose stems had the same frequencies, because it took the other words for another sample.

**Fix.** That rule is gone. The words now come from the index, so a restart no longer changes them. An index of 0.6.0 gets a new sample with each build until it is replaced. See [Words in the text index](../words-in-the-text-index.md).

**Test.** `TestCorrectionsFollowAnEditThatKeepsTheStem`. `TestSampledWordsAreEqualAfterRestarts` still holds.
