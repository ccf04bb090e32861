# W541: stored values that later became reserved disappeared

A model tester found it. `GET` omitted such an embedding from 0.3.0, and an export and import lost it and the payload.

**Cause.** The JSON encoder took the value for the Go client's mark of an unread embedding, and an import takes both values for "keep".

**Fix.** The encoder writes every embedding, and the commands remove the mark only if they did not ask for embeddings. An export fails at such a record. A backup keeps it.

**Test.** `TestStoredReservedValuesAreReturnedOrReported`.
