# R422: after a change of embeddings, the repeat of an applied write failed

**Found by** a model tester.

**How it showed.** The repeat of a put got `KEY_REUSED` after `embedding drop default`. One that named a dropped embedding got `INVALID_ARGUMENT`.

**Cause.** A saved result is recognized by the checksum of the encoded operation, which depends on the declared embeddings.

**Fix.** The metadata keeps [the recent sets](R901-repeat-fails-after-five-embedding-changes.md) of embeddings. For an hour after a change, a coordinator encodes such a failed operation under each, and asks the leader for its saved result without writing.
A checksum of the request itself was rejected: it costs every write a second pass, and a retry across the finalization would have needed both.

**Test.** `TestRepeatKeepsItsResultThroughChangesOfEmbeddings`.
