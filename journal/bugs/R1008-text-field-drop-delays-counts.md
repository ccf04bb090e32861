# R1008: the drop of a text field delays counts with a text

**Status:** open. **Found by** the model developer who fixed [W528](W528-dropped-text-field-still-matches.md).

**How it showed.** With 200,000 listings of 200 words, the first count succeeded 2.3 and 2.5 s after the drop. A busy machine had taken 50 s.

**Cause.** A count reads only the index, which has the dropped field's terms until they are removed.

**Why it is open.** Checking the matches against their records would end the wait, and was not built.

**Test.** `r1008_text_field_drop_delays_counts.py`.
