# L37: writes that waited for a hung tokens file were applied again

**Found by** a model tester of the fix of [L2](L2-late-writes.md), which had missed this wait.

**How it showed.** One node's read of `--tokens-file` hung for 830 s. Clients completed their puts at another node, and deleted the records.
When the read returned, 36 of 100 deleted records came back.

**Cause.** A request reloads that file during its authorization. The process was not paused, and the write's 30 s began only afterwards, so nothing counted the wait.

**Fix.** Both servers count the time of the authorization as a wait of the connection. After 15 s, its writes and administrative requests are refused, and it is closed.

**Test.** `TestWritesThatWaitedForAHungTokensFileAreNotApplied`, over HTTP and gRPC.

**Cost.** Two clock readings for each request. A write whose authorization takes over 15 s fails with a retryable error.
