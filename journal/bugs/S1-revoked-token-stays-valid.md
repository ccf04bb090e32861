# S1: a revoked token stayed valid

**Found by** a model tester of the recorded suspicions.

**Symptom.** An admin token wrote records 5 s after its file was deleted, replaced by one that the node could not read, or replaced by one above 64 KiB.

**Cause.** `Tokens.load` kept all grants when it could not read the file, and took an oversized file for an unreadable one.

**Fix.** While the file is unreadable, the node accepts no token and is not ready. It answers `UNAVAILABLE` instead of `UNAUTHENTICATED`, and reads
the file again at each request, so a client retries past a replacement that is not atomic, or moves to another node. An oversized file is an invalid one, which only revokes.
A grace period lost: an idle node cannot tell how long a file has been missing, so the first request after a revocation would have passed.

The certificate files keep their previous contents while they are unreadable, as docs/security.md promises. A call that is already waiting is not checked again.

**Tests.** `TestUnreadableFileAcceptsNoToken` and `TestOversizedFileOnlyRevokes`. `TestInvalidFileStillRevokesTokens` required the bug for a deleted file, and now requires the refusal.

**Cost.** A node whose tokens file is unreadable serves no client until the file is repaired.
