# W673: `chanel 5` did not find `Chanel №5`

**Found by** a model tester, in the first fix of [W533](W533-unit-characters-are-deleted.md). No release had it.

**How it showed.** `5` missed `№5`, and `25` missed `25㎝`. Release 0.6.0 found both.

**Cause.** The letters of a symbol became a part of the adjacent word, so the only terms were `no5` and `25cm`.

**Fix.** They are joined to it by a hyphen, which gives both parts and their compound.

**Tests.** `TestSpelledSymbolsAlsoMatchAsTermsOfTheirOwn`, and `TestNoSymbolHidesAnAdjacentTerm` for every symbol. The digest of `none@2` changed, which no release has stored.

**Cost.** Two further postings for such a word. A suggestion shows the hyphen, as in `25-cm`.
