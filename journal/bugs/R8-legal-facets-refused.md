# R8: facets within all limits got HTTP 413 on six nodes

**Found by** a model tester of queries.

**How it showed.** Four facets of 1,000 keywords of 250 bytes worked on three 128 MiB nodes, and were refused on six.

**Cause.** The coordinator sized the nodes' lists without the keywords' text or the facets' limits, and kept the charge of a round that the next one had replaced.

**Fix.** It sizes the lists from its remaining memory and the longest legal keyword, and releases replaced values. Facets that do not fit together are counted one after another.
If one facet's limit from every node does not fit, the lists are shorter, and `incomplete_facets` names the field unless the later rounds prove it.

**Test.** `TestFacetsWithLongKeywordsFitInRequestMemory` fails without the fix.

**Cost.** Large facets on many small nodes take a scan for each group of facets. With short keywords, their second round lists fewer values than before.
