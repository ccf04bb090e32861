# W571: the console said "1000 found" for 1,875 matches

**Found by** a model tester, in Chromium.

**How it showed.** A search with 1,000 results claimed to be complete, and paging ended there without a reason.

**Cause.** A missing cursor was taken for the end of the matches.

**Fix.** The summary has the count, and a note names the limit.
See [the search console](../search-console.md) for the options and costs.

**Test.** `TestCutSearchesAndEstimatesAreMarked`.
