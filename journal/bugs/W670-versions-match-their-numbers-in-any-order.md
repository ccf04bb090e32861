# W670: a version matched its numbers in any order, and its prefix found nothing

**Found by** a model tester, in the first fix of [W302](W302-comma-separated-sizes-form-one-term.md). No release had it.

**How it showed.** `1.2.3` found `3.2.1` and `1 table 2 benches 3 chairs`. With `prefix`, `1.2` missed `1.2.3`, and `311.30.42` missed the model number `311.30.42.30.01.005`. Release 0.6.0 answered all four correctly.

**Cause.** The elements of a list replaced its term, in records and in queries. A part of a number could also be taken for a list where the whole was not.

**Fix.** A list keeps the term that version 1 gives it, and its elements are further terms, which do not count toward the field's length. A wrong guess between a list and a number therefore loses no match of 0.6.0.
A query for a list with a comma also matches its elements together. One with only periods matches only its own term.

**Tests.** `TestVersionsAndModelNumbersMatchOnlyThemselves` and `TestNumberQueriesKeepTheMatchesOfVersion1`. The digests of version 2 changed, which no release has stored.

**Cost.** One further posting for each list. nDCG@10 on WANDS and SciFact is unchanged.
