# R1008: the drop of a text field delays counts with a text

**Status:** open. **Found by** the model developer who fixed [W528](W528-dropped-text-field-still-matches.md).

**How it showed.** With 200,000 listings of 200 words, the first count succeeded 2.3 and 2.5 s after the drop. A busy machine had taken 50 s.

**Cause.** A count reads only the index, which has the dropped field's terms until they are removed.

**Why it is open.** A posting does not name its field, so only a match's record shows whether it counts. A prototype in a client counted the pages of a query, which checks each match, during the removal.
These are three runs with the script's 200,000 listings, on 3 cores of a busy AMD EPYC. The removal ran beside the prototype.

| count | seconds |
|---|---|
| Waiting for the removal | 2.8, 3.0, 2.9 |
| Checking 1,000 matches | 0.02, 0.02, 0.01 |
| Checking 200,000 matches | 2.7, 3.1, 3.0 |

The check helps only rare words. For a frequent one, each count would repeat about the work of the whole removal, and a few of them would delay it. So it was not built into the nodes.

**Test.** `r1008_text_field_drop_delays_counts.py`.
