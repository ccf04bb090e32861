# L625: import dropped `score` and `version` although `--payload-columns` named them

**Found by** a model tester.

**How it showed.** A row with `fields` and those keys was imported without a payload.

**Cause.** The keys of a search result were skipped before any flag applied.

**Fix.** `isResultKey` lets the flag take them. A key that is also a field rejects the row, unless the row has the integer `version` of a result.

**Test.** `TestKeysOfAResultAreDroppedOnlyIfNothingElseTakesThem`.
