# L49: purges evicted the keys of administrative requests

**Found by** a model tester of the fix of L44.

**How it showed.** After `expiry set` and `expiry clear`, a program created 260 purges in 9 s. A retry of the set under its key then applied again, and the schedule deleted a record.

**Cause.** Since the fix of L44, purges shared the 256 request IDs that the metadata remembers.

**Fix.** One bit of a request ID marks a purge. The metadata remembers 256 purges and 256 other requests.

**Test.** `TestPurgesEvictNoOtherRequest`.

**Cost.** The metadata holds up to 512 request IDs, and the hash of a key has 47 bits instead of 48.
