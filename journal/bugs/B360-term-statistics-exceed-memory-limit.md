# B360: the build of the term statistics took an idle node above its memory limit

**Found by** a model tester.

**How it showed.** A full node of 192 MiB, whose texts were hashes, reached 195 to 198 MiB.

**Cause.** A node built 250,000 terms and words of any length on the heap, several times over, and truncated them only at the end.

**Fix.** Each set is built within the `max_bytes` of the request, and starts again with fewer entries once it exceeds them. Statistics that are derived from it inherit the limit.

**Test.** `TestBuildStaysWithinItsBytes`.
