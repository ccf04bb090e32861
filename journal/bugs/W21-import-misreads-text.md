# W21: import misread three kinds of unusual files

**Found by** a model tester of the clients.

**Symptom.** After a row with a stray quote, a line of its quoted description was applied as a row. Two UTF-16 ids with unpaired surrogates became one. `--ignore-columns Price` also dropped the column `price`.

**Cause.** A malformed row was assumed to end with the line of its error. The decoder substitutes U+FFFD. Names were compared only after normalization.

**Fix.** The import stops if a malformed line leaves a quoted cell open. A CSV id or keyword with U+FFFD is rejected unless it is escaped, as `export` does; that also catches text which an earlier program damaged. An ignored name that matches two columns is refused. JSON Lines has no such check of U+FFFD: its writers escape a surrogate, which is rejected.

**Test.** `TestLinesOfAMalformedRowAreNeverRows`, `TestDamagedTextIsRejected` and `TestIgnoredNameMatchesOneColumn`.

**Cost.** In a CSV export of an earlier release, a row with U+FFFD in an id or keyword is rejected.
