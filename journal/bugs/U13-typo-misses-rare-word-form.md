# U13: a typo of a rare word form found nothing

**Found by** a review of the text search.

**How it showed.** With a language and 100,000 stems, 1 to 3 of 150 typos at one edit found nothing.

**Cause.** The word was not in the sample from which corrections came.

**Fix.** The statistics count the words in the index, and keep the 250,000 most frequent. See [Words in the text index](../words-in-the-text-index.md).

**Test.** `TestStatisticsHaveExactlyTheWordsOfTheRecords` and `TestWordsOutsideTheSampleAreCorrectedAndSuggested`.
