# K48: a facet above the scan budget was refused

**Found by** a model reviewer of the documents, as CON-14.

**How it showed.** On a 1 GiB node with 900,000 distinct keywords of 256 bytes, every facet of that field was `INVALID_ARGUMENT`.

**Cause.** A facet takes a byte for each cell of the dictionary. That was 14.4 MB with its other buffers, and the scan budget is 13.0 MB.

**Fix.** Such a facet reserves the budget of long reads, and reads the rows once for each range of keyword IDs that fits. It starts with the highest IDs, because
a compaction only lowers them. The case then gave the expected values in 0.6 to 0.8 s (four cores of a busy machine).

**Test.** `TestFacetAboveTheScanBudgetIsExactWhileKeywordIDsChange`, which also fails if the ranges ascend.

**Cost.** Other long scans wait for it, as for any scan above the budget. A facet that fits still takes one pass; its time was not measured.
