# W302: a list of sizes was one term

**Found by** a model tester.

**How it showed.** `sandals 39` did not find `sandals size 38,39,40`.

**Cause.** Every period or comma between digits was taken for a decimal separator.

**Fix.** In version 2 of the analyzers, digits with several separators are a list, unless they have the form of a number with thousands. `98,104,110` has both forms, and counts as a list of sizes. `2,499,999` and `12,500,000` are numbers, because of their first digit or their zeros. The list also stays [one term](W670-versions-match-their-numbers-in-any-order.md).

**Test.** `TestTermsWithoutALanguage`.
