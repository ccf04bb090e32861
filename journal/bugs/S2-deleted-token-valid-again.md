# S2: an invalid tokens file made a revoked token valid again

**Found by** a model tester of the fixes to the identity of clusters.

**How it showed.** The tokens file was deleted, and created empty 3 s later. The former admin token then wrote a record.

**Cause.** An invalid file that is under a second old leaves the previous tokens in place, but it also ended the refusal of an unreadable file.

**Fix.** The refusal lasts until a read has replaced the tokens.

**Test.** `TestInvalidFileDoesNotUndoADeletion` failed before the fix. It takes over the deletion from `TestInvalidFileStillRevokesTokens`,
which had required the bug.

**Cost.** None.
