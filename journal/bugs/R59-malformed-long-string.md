# R59: an HTTP batch with a malformed long string was applied

**Found by** a model tester of the fix of R54, who compared the decoder with `encoding/json` on 1,000 generated bodies.

**How it showed.** With `\x`, `\u12` or invalid UTF-8 at the end of a string of 3 MiB, the response was HTTP 200.
With a short string it was HTTP 400. The status was also 200 for a string with a line break between two runs of 512 KiB of spaces.
A malformed body must apply nothing.

**Cause.** The decoder searched the skipped part only for the closing quote and for control characters.
It also dropped the rest of a long run of white space, even a line break inside a string.

**Fix.** It validates the escapes and the encoding of the whole string. It had accepted 78 malformed bodies of the 1,000, and now accepts none.
Of a long run, it keeps the first read that has a control character.

**Tests.** `TestMalformedJSONAroundALongValueFailsTheBatch`, `TestLineBreakAfterARunOfSpacesInAStringFailsTheBatch` and
`TestInvalidUTF8AtTheStartOfALongStringFailsTheBatch` fail without the fix.
`TestMalformedJSONAppliesNothing` has two more cases.

**Cost.** The first 1 MiB of such a string is scanned twice.
