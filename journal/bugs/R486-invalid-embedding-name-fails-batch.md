# R486: one embedding name that was not UTF-8 failed a whole request

**Found by** a model tester.

**How it showed.** In the Go client, the valid operations of the batch failed with "request cannot be encoded".

**Cause.** `checkEncodable` omitted the names of both maps of embeddings, and `json_number`.

**Fix.** It checks every string of an operation.

**Test.** `TestInvalidUTF8InAnyStringFailsOnlyItsOperation`.
