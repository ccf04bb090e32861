# W1040: equal hybrid searches with `group_by` differed beyond rank 1,600

**Found by** a model tester, in [a comparison with 0.6.0](../hybrid-ranks-beyond-the-depth.md).

**How it showed.** In 4 and 5 of 60 exact searches, repeats differed in their scores, and once in their last records.

**Cause.** Beyond the greatest depth, a ranking numbered every record that the search had evaluated. Which spare candidates a scan reads differs between equal requests.

**Fix.** The table applies the continued scan's own selection to the records beyond the depth: the best that the page has room for in their groups.
Without edits those are exactly the scan's hits, whatever else was read. A record that an edit has moved between the rankings is still selected if its current version belongs there.

The room is derived from the table in every fusion. A first version stored the records that were selected before the continuation, and excluded those.
An edit could then push one of them beyond the depth, where no pass could regain it.

An approximate vector ranking can still differ between replicas at any rank, as in a search without text.

**Test.** `TestHybridRanksBeyondTheDepthCountOnlyTheContinuedScans` derives the scores from two plain searches with `group_by`, and compares all pages of four requests.
