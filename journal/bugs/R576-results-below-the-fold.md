# R576: results and the health badge were off the screen

**Found by** a model tester, in Chromium.

**How it showed.** At 1280x800 the results began below the fold, and at 390 px the badge was cut off.

**Cause.** The console is the last section, facets preceded the results on a phone, and the badge could not wrap.

**Fix.** A search scrolls to the console under a fixed header, facets follow the results on a phone, and the badge wraps.
See [the search console](../search-console.md) for the options and costs.

**Test.** `TestFirstResultAndHealthAreOnScreenAfterASearch`.
