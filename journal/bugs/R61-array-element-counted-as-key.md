# R61: two long strings in nested JSON arrays failed a whole HTTP batch

**Found by** a model tester of the fixes of [R54](R54-one-value-fails-batch.md), W40 and R59, who compared the decoder with `encoding/json` on about 6,000 generated bodies.

**How it showed.** With a string `L` of 2 MiB, the payload `[L, [L]]` gave HTTP 413 for the whole batch, while `[L, L]` failed only its operation. Nothing was written.

**Cause.** The decoder bounds the keys that enclose a skipped value, and took the token before each nested container for its key. In an array, that token is the previous element, which the tokenizer does not keep.

**Fix.** `skipTo` counts that token only in an object.

**Test.** Two cases of `TestLongValueFailsOnlyItsOperation`, which fails without the fix.

**Cost.** None.

**Later fixed with R54.** White space before a key counted toward its length. So runs of 300 KiB before four nested keys, around a long string, still failed the batch with HTTP 413.
