# H342: accepted synonyms stopped all text searches while a language was built

**Found by** a model tester.

**How it showed.** 185 of 186 searches were `UNAVAILABLE` during the build.

**Cause.** The synonyms were validated with the new analyzer, and parsed with the old one, where an error failed each request.

**Fix.** `textschema.CheckSynonyms` validates them for the declared language and for both generations of the index. Parsing stored synonyms can no longer fail.

**Test.** `TestSynonymsAreCheckedForBothGenerations` and `TestSynonymsOfAnotherAnalyzerFailNoQuery`.
