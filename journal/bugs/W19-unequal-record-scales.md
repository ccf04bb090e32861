# W19: recall was 0.41 if the query used only the records' small dimensions

**Found by** a model tester of the core.

**How it showed.** Half of each record's dimensions were 300 times larger than the rest, and 0 in the query. Recall@10 was 0.41 under `dot`, and 0.63 under `cosine`.

**Cause.** The codes round the small half to 0, so the index's order is noise. The coordinator answered at its limit of reads.

**Fix.** That of [W8](W8-dominant-query-component.md). A related case needed more: with only 30% of the records like that, all candidates were well-coded
records, nothing looked wrong, and recall was 0.72. Once a `dot` index has stored steps that differ more than eightfold, it lowers each distance by
four standard deviations of its own error, so that coarse codes become candidates.

A scale for each dimension was not tried. It changes every stored code, and fails again when two kinds of records have different scales.

**Test.** The cases `large_half`, `larger_half` and `some_large_halves` of `TestRecallWithUnequalScales` fail without the fix.

**Cost.** Such a search reads every match: about 480 ms instead of 140 ms with 40,000 records.
