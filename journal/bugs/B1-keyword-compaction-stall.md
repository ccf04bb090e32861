# B1: a keyword compaction stopped every builder

**Found by** a model tester of stress.

**Symptom.** Lists of 36 countries were added to 170,000 records with unique keywords. An 8% purge then stopped all builders for 32 to 66 s.
With 480,000 records, a node also exceeded its memory limit.

**Cause.** The countries had the highest keyword IDs, so the compaction moved them first. A slice was bounded in keywords, not in rows. It listed every
reference on the heap, and for each computed all of its row's tags in the cells again.

**Fix.** A slice ends with the keyword that brings it to 256 references. The rows of a keyword with over 4,096 references are not listed. Its field's tags
are marked stale instead, and `RefreshTags` updates them in one pass of 256 rows per slice, however many keywords have moved.
Leaving frequent keywords in place was rejected, because one of them would keep the whole array from shrinking.

**Test.** `TestCompactionOfFrequentKeywordsHasBoundedSlices`: without the fix, one slice updates 220,024 rows' tags in an index of 5,500 rows.
In the original case, the longest lag is now 0.1 s.

**Cost.** Until the pass ends, searches that filter on that field do without the cells, and may scan. The ID of one keyword is still replaced
in all of its rows within one slice, at one store per row.
