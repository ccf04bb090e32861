# W805: after a correction, the console's facet counts did not predict a click

**Found by** the author of the fix of [W573](W573-facet-counts-mispredict.md).

**How it showed.** With the seller bo checked, `black jakcet` showed bo's four blank jackets. Checking ann as well made those disappear.
Likewise, a search that had fallen back to any word lost its corrections at a click, and with them some of its matches.

**Cause.** The options `match` and `typos` cannot state which words are corrected, and the cluster chooses that by the whole filter.

**Fix.** The cluster adds corrections only if nothing matches without them. So a page with more corrections than the request without checked values is empty in truth, and the console shows it so.
It then counts each facet with checked values in a request of its own, under the same rule. After a fallback to any word it leaves `match` at `auto`, which every narrower filter resolves alike.

**Test.** `TestFacetCountsPredictAClickAfterACorrection`, in Chromium.

**Cost.** Such an empty page takes one more request for each facet with checked values.
