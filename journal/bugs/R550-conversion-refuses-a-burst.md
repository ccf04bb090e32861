# R550: the conversion to 4-bit codes made a node refuse a burst

**Found by** a model tester, who studied why [a full node](../full-node.md) had refused 16% of a burst (U54).

**Symptom.** Once its index memory was half full, a node refused 14.5% of the writes at 55% of its usual throughput, with a lag below 400 ms.

**Cause.** Every write waited for two slots to be converted, even a delete. Inserts and repairs also took up to three times as long while the codes had two formats.

**Fix.** The conversion uses spare time, unless it is behind a schedule that follows the memory. Links use int8 codes until its end if there is room, and a slot costs half as much.
[conversion-pace.md](../conversion-pace.md) has the figures.

**Test.** `TestWritesWaitForAConversionOnlyIfMemoryIsShort`, `TestLoadWithoutSpareTimeConvertsBeforeItsMemoryIsFull`, `TestKeptInt8CodesServeLinksUntilTheirRelease`,
`TestLinkDistancesBetweenFormatsMatchThoseOfInt8Codes` and `TestSlotFindsAnchorsBeyondItsNeighbors`.

**Cost.** A converting index uses up to 80% of its budget, where it used about 50%. Searches are still slower during it. A node that restarts during a conversion still links at half of its usual speed until the end.
