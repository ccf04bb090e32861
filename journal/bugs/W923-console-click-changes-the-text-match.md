# W923: checking a value in the console changed how the words of `$text` or of a hybrid search matched

**Found by** a model tester of the fix of W805.

**How it showed.** With `{"$text": "black jakcet"}` as the filter and one seller checked, the page had blank jackets, which disappeared when another seller was checked too.
In a hybrid search whose target was the only record with all words, a click switched from any word to all.

**Cause.** The request that finds how the words match without the checked values covered only the text box, and omitted the target.

**Fix.** That request is now the page's own, without the checked values. It runs for `$text` and then for the text box, which is the cluster's order, and the page fixes the options of both.

That left a hybrid search that corrects some words: `black jakcet` with a seller of blank jackets also corrected `black`. No option limits corrections to some words, but none is needed.
The cluster adds corrections only if nothing matches with the first ones, and then nothing matches without any either. So the console repeats such a page with `"typos": false`, which leaves the vector ranking.
If `$text` has gained the corrections, the page is empty. The facets come from requests without their own checked values.

**Tests.** `TestClickKeepsTheMatchOfATextFilterAndOfAHybridSearch` and `TestClickAddsNoCorrectionToAHybridSearch`, in Chromium.
