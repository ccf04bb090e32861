# W324: a synonym of `t-shirt` missed the records with `tshirt`

**Found by** a model tester.

**How it showed.** With the group `tee` and `t-shirt`, `tee` did not find `tshirt`, nor the reverse.

**Cause.** A phrase of a group lost its compounds, and those of a query were not looked up.

**Fix.** A phrase keeps the compound of each pair. Either side of a comparison may use it, and a match adds every spelling of the other phrases. The spellings are formed for each query, because a phrase of eight parts has 34.

**Test.** `TestSynonymsIncludeTheirCompounds`, and the seeded `TestPhrasesOfAGroupFindEachOther`.
