# W307: the record of `like_id` counts as a text match

**Found by** a model tester.

**How it showed.** A search with a listing's id and its own title had an empty text ranking, because `auto` did not fall back to `any`. That was so for 78 of 200 WANDS products.

**Cause.** The probe that chooses between the interpretations lacked `like_id`, so it found the one record that the search cannot return.

**Fix.** `Search.NewProbe` keeps `like_id`. That also covers the choice of corrections. `count` and `facets` describe the filter and the text, and so still include that record, as the manual now says.

**Test.** `TestExampleDoesNotPreventTheTextFallback`.

**Cost.** The probe may read one more record.
