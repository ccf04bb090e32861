# W306: after a rebuild, a later page used other terms than the first

**Found by** a model tester.

**How it showed.** Page 2 of `red chair` had `red coat`, with `text_match` `any`.

**Cause.** The terms of a cursor were discarded with its index. The next page resolved the text again, and took the end of the matches for an empty result.

**Fix.** Such a page has one attempt. It analyzes the text for the new index, and takes from the cursor the corrections, the kind of match, and the weights of the terms that both have. Keeping the cursor's terms would be wrong after a change of the language, and a cursor does not name its analyzer.

**Test.** `TestLaterPageKeepsItsTermsAfterARebuild` and `TestRepeatedAttemptKeepsTheChoicesAndWeightsOfThePrevious`.
