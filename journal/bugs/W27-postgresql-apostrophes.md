# W27: import misread PostgreSQL arrays whose elements start with an apostrophe

**Found by** a model tester of the fixes to search and import.

**How it showed.** `{'90s,kids'}` became the one keyword `90s,kids`, and `{'80s,retro}` was rejected.

**Cause.** An apostrophe counted as a quote in every kind of bracket. PostgreSQL prints it as text.

**Fix.** Text that PostgreSQL can print is read by its rules, unless it is also a Python set. That is rejected if the two have different lengths.
`{'a'}` and `{'a','b'}` remain sets, because pandas writes the first for every set of one keyword.

**Test.** New cases of `TestListsLoadAsProgramsAndPeopleSaveThem` and `TestAmbiguousAndMalformedListsAreRejected` fail without the fix.

**Cost.** A Python set of one keyword with a comma and no space, such as `{'41,5'}`, is rejected.
