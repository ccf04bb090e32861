# W305: suggestions omitted a word whose stem is frequent

**Found by** a model tester.

**How it showed.** With 5,000 records of `leg` and 10 of `leggings`, `leg` did not suggest `leggings`. The answer differed between nodes.

**Cause.** A suggestion was confirmed in at most 65 matches of its stem.

**Fix.** It searches the word's own terms. For a word that equals its stem, it excludes the other forms that it meets, until a record has the word or none is left. See [Words in the text index](../words-in-the-text-index.md).

**Test.** `TestPrefixesAndSuggestionsComeFromWords` compares 300 seeded prefixes of one and two words with a model.
