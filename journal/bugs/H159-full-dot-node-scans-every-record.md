# H159: under `dot`, one longer embedding makes a node without cells scan every record, and refuse searches under load

**Found by** a check of the cost of [W81](W81-dot-search-misses-boosted-embeddings.md)'s fix.

**How it showed.** A 256 MiB node held 541,000 embeddings of 64 dimensions, 97% of its capacity, and so had no cells. One was 1.2 times as long as the others.
On 4 cores with 128 clients, an answer took 21 ms of CPU time, and 30% of the searches got `OVERLOADED`. Before that fix, it took 4 ms, and under 1% did.
A script showed it on a 192 MiB node, where that one write multiplied the CPU time per
answer by 18 to 25.

**Cause.** The index knows the length of its longest embedding, but not where the long ones are. So it rejects the beam, and without cells only a scan remains.
[W51](W51-dot-search-misses-long-embeddings.md) had that cost from about 1.6 times the length.

**An attempt, not merged.** A model tester of vector search made `CodeTable.SetCode`, which inserts, compaction and loading all call, list the 256 slots with the
longest codes. A search that accepted a beam measured them too, so only the longest of the other codes could reject a beam. No format changed. The tester measured:

- In a test of the index, 49 of 100 queries scanned instead of all. The 256 MiB node took 1.2 ms per answer, and refused none of 4,915 searches.
- The scripts of W81 and W51 reported 0.998 and 0.995. With 30 to 50 longer embeddings, recall@10 was 0.996 to 0.998 with and without the change.
- Each `dot` search computed up to 256 more distances. With equal lengths, an answer took 0.7 ms of CPU time, and 0.6 to 0.7 ms before, on a busy machine.
- 300 longer embeddings still multiplied the CPU time by 24. Deleted ones could count until a restart, and a query whose beam started with a longer one still scanned.

**Why it was not merged.** That attempt covers only 256 embeddings, and it removes scans that may mask the missing edges of
[W117](W117-full-node-misses-early-small-clusters.md).
A wider traversal, as tried for [H127](H127-full-node-refuses-unfiltered-searches.md), is unlikely to find such embeddings: an `ef` of 256 did not.
Undoing the fix of W81 would restore wrong answers.

**Fix.** That of [H127](H127-full-node-refuses-unfiltered-searches.md): a full node keeps its cells, which find the longer embeddings.
