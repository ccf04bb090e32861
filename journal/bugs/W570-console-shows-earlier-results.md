# W570: the console showed an earlier search's results under new words

**Found by** a model tester, in Chromium.

**How it showed.** While a response was delayed, a click on Search or Next after typing other words gave the earlier search's results.

**Cause.** The Search button was disabled, and Next kept its request.

**Fix.** Both start a search for the form's content.
See [the search console](../search-console.md) for the options and costs.

**Test.** `TestResultsBelongToTheWordsShown`.
