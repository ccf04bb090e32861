# W573: a facet's count did not predict a click

**Found by** a model tester, in Chromium.

**How it showed.** With a seller checked, the console denied that any record had all words, and a value labelled 19 gave one result.

**Cause.** The choice between all and any words follows the whole filter.

**Fix.** The console makes that choice without the checked values, and its notes name the filter.
See [the search console](../search-console.md) for the options and costs.

**Test.** `TestFacetCountsPredictAClick`.
