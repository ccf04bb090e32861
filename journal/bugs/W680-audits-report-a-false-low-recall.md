# W680: audits report a low recall for a large dense group of 4-bit codes

**Found by** the author of [W503](W503-4-bit-codes-lose-near-duplicates.md), whose fix caused it. A model tester measured its effects.

**How it showed.** Among 30,000 embeddings with a common offset, the audits reported a recall of 0.01, although the true one was 1.000.
That is below the threshold of `LagboundSearchRecallLow`. They also raised the effort of the cells to 3.4, which measured 10% more codes.

**Cause.** An audit took the lowest bounds for the true neighbors. The first 70 rows of the group have coarse codes, whose bounds are 0 for every query in the group.

**Fix.** With 4-bit codes, an audit lists 512 further candidates, and omits those whose error is over four times the median. Its searches ask for as many more rows, as a coordinator's would.

**Test.** `TestShortCodesWithACommonOffsetNeedNoScan`.

**Cost.** Audits do not see a miss of such a row. They could not tell it from a distant one before either.
