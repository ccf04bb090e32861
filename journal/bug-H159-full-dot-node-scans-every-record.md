# H159: under `dot`, one longer embedding makes a node without cells scan every record, and refuse searches under load

**Found by** a check of the cost of [W81](bug-W81-dot-search-misses-boosted-embeddings.md)'s fix.

**How it showed.** A 256 MiB node held 541,000 embeddings of 64 dimensions, 97% of its capacity, and so had no cells. One was 1.2 times as long as the others.
On 4 cores with 128 clients, an answer took 21 ms of CPU time, and 30% of the searches got `OVERLOADED`. Before that fix, it took 4 ms, and under 1% did.
[The script](../test/knownbugs/scripts/h159_full_dot_node_scans_every_record.py) shows it on a 192 MiB node, where that one write multiplies the CPU time per
answer by 18 to 25. It does not judge by the share of refusals, which was only 6% in one run.

**Cause.** The index knows the length of its longest embedding, but not where the long ones are. So it rejects the beam, and without cells only a scan remains.
[W51](bug-W51-dot-search-misses-long-embeddings.md) had that cost from about 1.6 times the length.

**Why it is open.** No fix was tried. A wider traversal, as for [H127](bug-H127-full-node-refuses-unfiltered-searches.md), is unlikely to find such embeddings: an `ef` of 256 did not.
A list of the longest slots, kept through inserts, deletes and compaction, would. Undoing the fix of W81 would restore wrong answers.
