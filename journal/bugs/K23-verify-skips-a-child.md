# K23: `verify` skipped the index rows of a child that split off

**Found by** a model reviewer, from reading.

**How it showed.** In a test of the data service, a split between a shard's checksum and its scan let the verification succeed, although
every row was in the child, and none had been compared.

**Cause.** The builder compares only the parent's current range, and the request does not name the child.

**Fix.** A node fails the call if a shard's range differs from that of its checksum. The coordinator then starts again with both halves, as it
already did after a split during the scan.

**Test.** `TestVerifyDoesNotOmitTheChildOfALaterSplit`.

**Cost.** Such a `verify` takes one more attempt.

## Rows that differ only in version

A row keeps only the low byte of its version, so `verify` passes one whose version is off by a multiple of 256. That is no difference: `verify` also compares the row's key,
indexed fields and embedding code, so the row equals the one that indexing the current record gives. Results take their versions from the base store.
