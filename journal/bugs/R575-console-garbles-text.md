# R575: the console garbled text

**Found by** a model tester, in Chromium.

**How it showed.** A Persian title with U+200C was quoted, with a reversed escape. A note paired the wrong Arabic words, facets collapsed spaces, and lists hid U+200B.

**Cause.** Text fields were escaped like ids, lists not at all, and notes had no isolation of directions.

**Fix.** Text fields are shown as written. Ids, keywords and lists share one rule, which keeps the joiners of emoji and of scripts that need them. Words and escapes are isolated.
See [the search console](../search-console.md) for the options and costs.

**Test.** `TestTextIsShownAsWrittenAndKeywordsUnambiguously`.
