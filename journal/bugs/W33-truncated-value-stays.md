# W33: a part of a pipe's last value stayed in its record

**Found by** a model tester, as a lead.

**How it showed.** A CSV producer failed at `19` of `19.99`. Import stored 19, and the resumed run rejected the whole row.

**Cause.** The fix of L52 assumed that a resumed run replaces a truncated value. It may reject the row, or never happen.

**Attempt.** The last CSV row of a pipe was rejected without a line break. That was undone: many complete files end that way, and
`cat file | lagbound import -` must give the same result as the file. The bytes of the two cases are equal, and import cannot see the producer's exit status.
A resumed run could restore the earlier value only if the checkpoint held a copy of the record, which would not help an import that is never resumed.
That was not built, because it can also lose data. A complete stream that ends with `b,19` is acknowledged, and a later stream with the bad row `b,19.99` must
leave 19. Import receives the same bytes in both runs as after the failed producer, so no rule gives the right record in both cases.

**Fix.** Since the bytes cannot decide, the caller does. The last row of piped CSV is rejected without a line break, unless `--complete-input` is given. No possibly truncated row is
sent any more, so the checkpoint no longer tracks the length of the stream. `TestPrefixOfAPipedValueIsNeverStored` fails on 0.5.0.
