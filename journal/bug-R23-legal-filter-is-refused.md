# R23: a legal filter gets HTTP 413 on a small node (open)

**Found by** a model tester of the fixes of memory use.

**Symptom.** A 128 MiB node refused a filter of 15.6 MB when empty, and one of 7.8 MB with 90,000 records.

**Cause.** Since the fix of B12, a node charges the copies that it makes of a filter.

**Fix.** None. Accepting such a filter needs fewer copies. Undoing the charge would exceed the memory limit, which is worse.

One attempt failed. It made the parsed filter alias its encoding, emptied the message's filter, and charged three copies instead of four.
A full node then answered 9.8 MB, and a nearly empty one 15.6 MB, but the latter peaked at 139 MiB. It was also unsafe: after a refresh of the schema,
`Service` repeats a request with the same message, which would then have no filter. A full node has room for 32 MB, or two copies of the largest filter.
That needs a decoder that produces the encoding directly, and a peer call that sends it without copying.

**Test.** `test/knownbugs/scripts/r23_legal_filter_is_refused.py`, as an expected failure.

**Cost.** This is a cost of the fix of B12.
