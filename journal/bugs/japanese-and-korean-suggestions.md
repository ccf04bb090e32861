# Japanese and Korean suggestions stopped at two characters

**Found by** a model tester.

**How it showed.** `スニ` suggested only itself, and not `スニーカー`.

**Cause.** Completions come from the statistics, which have only pairs of characters in those scripts.

**Fix.** A prefix that ends in Katakana, Hangul or Han reads up to 64 matching records, and suggests the runs of that script which begin with the typed one. They are ordered by their
number among those records. Indexing each run would make that order exact, but would add a posting and a dictionary entry for each word of such a catalog.

**Test.** `TestJapaneseAndKoreanSuggestionsAreWholeWords`.
