# B12: the copies of one large filter exceeded the memory limit

**Found by** a model tester of stress.

**How it showed.** One count with 64,000 keywords of 240 bytes took a 128 MiB coordinator to 183 MiB.

**Cause.** Only the decoded message was charged, and a reservation is capped. The parser copied each keyword, the encoding grew by `append` and copied each alternative,
and a call to a peer copied it twice more.

**Fix.** Parsed keywords alias the message, and the encoding is allocated once. Both servers charge the remaining copies before the service makes them.
If the total exceeds the request memory plus what the node's records leave free, the request gets HTTP 413, which names `--memory-limit`.
A fixed limit on a filter's bytes would have refused it on large nodes too.

**Test.** `TestLargeFilterIsRefusedOnlyByANodeWithoutRoom`.

**Cost.** Full 128 MiB nodes answered filters of 6 MB, and refused those of 8 MB. A single full 512 MiB node answered the filter of 15.5 MB, and peaked at 426 MiB.
