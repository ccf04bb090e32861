# W40: after a long string, an HTTP batch lost a later string's spaces

**Found by** a model tester of the fix of R54, from the code. No release had it.

**How it showed.** A batch had a string that reached 1 MiB within a run of over 128 KiB of spaces. A later operation's
payload `"a b"` was acknowledged and stored as `"ab"`, if its space arrived as a separate read. An id could change in the same way.

**Cause.** The decoder drops reads that only extend a run of white space above 128 KiB. Skipping the long string did not reset the run's length.

**Fix.** `discardString` resets it.

**Test.** `TestWhitespaceInALongStringDoesNotAffectLaterOperations` fails without the fix.

**Cost.** None.
