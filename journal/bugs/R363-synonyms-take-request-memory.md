# R363: synonyms took three quarters of the request memory of a small node

**Found by** a model tester.

**How it showed.** After 600 groups of 33 phrases, an idle node of 128 MiB refused batches of 4 MB.

**Cause.** Each phrase had its own list of 32 equivalents, which took at least 15 MB of heap.

**Fix.** The table stores each group once, with a sorted list of first terms.

**Test.** `TestLargestSynonymTableIsSmall` allows that table 3 MiB.
