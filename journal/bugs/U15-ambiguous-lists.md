# U15: import guessed at lists with two readings

**Found by** model testers.

**How it showed.** DuckDB's one keyword `[10  1]` was stored as two, and PostgreSQL's `{'x'}` without its apostrophes.

**Cause.** NumPy and Python write the same bytes for other lists, and import took those readings.

**Fix.** Both are rejected as ambiguous, and the recognition of NumPy's layout is deleted.

fastparquet's partition value `a/` is still stored as `a`. It writes both values to the directory `a`, so no reader can tell them apart.

**Test.** `TestNumbersAreSplitOnlyAtADeclaredSeparator` and `TestAmbiguousAndMalformedListsAreRejected`.

**Cost.** NumPy's padded or wrapped integers need `--list-separator ' '`, as `[32 34]` did. A Python set of one string must be written as a list.
