# R577: the console lost or hid its state

**Found by** a model tester, in Chromium.

**How it showed.** Facets stopped at six values without a sign, a clicked id made later searches hybrid, a failed Next cleared the results, and checking a value lost the focus.

**Cause.** Each response replaced all elements, and nothing told a clicked id from a typed one.

**Fix.** A facet offers more values, typing words clears a clicked id, a failed page keeps the shown one, and the focus is restored.
See [the search console](../search-console.md) for the options and costs.

**Test.** `TestResultsBelongToTheWordsShown`, `TestFacetCountsPredictAClick` and `TestCutSearchesAndEstimatesAreMarked`.
