# W572: the console showed estimated facets as exact

**Found by** a model tester, in Chromium.

**How it showed.** A seller with 1,048 matches had 1,104, and three of the top six sellers were missing.

**Cause.** The facets ignored `estimated` and `incomplete_facets`.

**Fix.** Both are shown.
See [the search console](../search-console.md) for the options and costs.

**Test.** `TestCutSearchesAndEstimatesAreMarked`.
