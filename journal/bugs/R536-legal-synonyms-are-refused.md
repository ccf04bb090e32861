# R536: a group of 18 synonyms was refused for having more than 32

**Found by** a model tester.

**How it showed.** With English stems, a group with `sneaker` and `sneakers` got HTTP 400.

**Cause.** Both phrases have one stem, whose synonyms were counted once for each.

**Fix.** Equal phrases count once. A node of 0.6.0 would fail every text request with such a group, so it is accepted only once the upgrade is finalized.

**Test.** `TestEqualSynonymsCountOnce` and `TestSynonymsThatThePreviousReleaseCannotParseNeedTheFinalization`.
