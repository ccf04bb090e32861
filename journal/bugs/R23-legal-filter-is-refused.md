# R23: a legal filter gets HTTP 413 on a small node (open)

**Found by** a model tester of the fixes of memory use.

**Symptom.** A 128 MiB node refused a filter of 15.6 MB when empty, and one of 7.8 MB with 90,000 records.

**Cause.** Since the fix of B12, a node charges the copies that it makes of a filter.

**Fix.** None. Accepting such a filter needs fewer copies. Undoing the charge would exceed the memory limit, which is worse.

One attempt failed. It made the parsed filter alias its encoding, emptied the message's filter, and charged three copies instead of four.
A full node then answered 9.8 MB, and a nearly empty one 15.6 MB, but the latter peaked at 139 MiB. It was also unsafe: after a refresh of the schema,
`Service` repeats a request with the same message, which would then have no filter. A full node has room for 32 MB, or two copies of the largest filter.
That needs a decoder that produces the encoding directly, and a peer call that sends it without copying.

Two more prototypes had no charge, and ran on nodes with 85,000 records. Both collected garbage after encoding the filter, and kept the peer message out of the buffer pool.

| prototype | peak with 64,000 values | peak with 128,000 values, during writes |
|---|---|---|
| The keywords of the message and of the parsed filter alias the encoding. | 136 MiB | 143 MiB |
| Both are dropped, and the socket's backlog does not copy the peer message. | 118 MiB | 126 MiB |

The first exceeds the limit. The second shows that a fix is possible, but is wrong as built: repeats and the validation of candidates need the filter.
It needs those to use the encoding, and a transport that takes ownership of a buffer. It was not measured with TLS, whose backlog holds a copy.

The build of the last day before 0.7.0 was tried without the refusal. Three counts of 15.6 MB took an empty node to 116 MiB, and one with 85,000 records to 135, 136 and 144 MiB.
So the refusal is still needed. It charges that filter 75 MB, and those nodes have room for 64 and 38 MB.

**Test.** `test/knownbugs/scripts/r23_legal_filter_is_refused.py`, as an expected failure.

**Cost.** This is a cost of the fix of B12.
