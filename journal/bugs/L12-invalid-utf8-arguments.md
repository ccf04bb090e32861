# L12: the command line altered its arguments

**Found by** a model tester of the clients.

**Symptom.** With Latin-1 arguments, a put of `möller-1` overwrote `müller-1`, and a purge of one seller deleted the listings of another. `--if-version 010` meant 8.

**Cause.** Kong passes strings through JSON, which replaces invalid bytes with U+FFFD, and parses integers with Go's prefixes.

**Fix.** `checkEncoding` refuses an argument, or a variable of one of the command's flags, that is not UTF-8. All integer flags are decimal.

**Test.** `TestInvalidUTF8IsRefused` and `TestIntegersAreDecimal`.

**Cost.** `0x10` and `1_000`, which no document offered, are refused.
