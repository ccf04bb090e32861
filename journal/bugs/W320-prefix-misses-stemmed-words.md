# W320: with a language, a prefix missed words whose stem is shorter

**Found by** a model tester.

**How it showed.** `knitti` found no `knitting` if that word was rare or new, and the response had no `incomplete_terms`.

**Cause.** The index held only stems. A longer prefix depended on the words of the statistics, which were a delayed sample.

**Fix.** The index has a term for each word that differs from its stem, and the nodes list those as completions. It is 26% larger with a language. [Words in the text index](../words-in-the-text-index.md) has the options and the costs.

**Test.** `TestEveryPrefixOfAWordFindsItsRecordWithoutStatistics` and `TestPrefixesAndSuggestionsComeFromWords`. `TestTextIndexOfThePreviousReleaseIsRebuiltAfterTheFinalization` and `TestFullNodeKeepsItsTextIndexUntilTheRebuildFits` cover the upgrade.
