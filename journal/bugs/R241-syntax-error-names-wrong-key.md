# R241: a syntax error in a payload names a wrong key

**Found by** a model tester, which sent the same random JSON to this release and to 0.5.0.

**Symptom.** `{"payload": {"embedding": [1 2]}}` was refused with a message that named `payload.` instead of `payload.embedding`. The code and the byte offset were right.

**Cause.** The tokenizer's `consumeObject` keeps a slice of the key while a further read moves its buffer.
Release 0.5.0 does the same when a chunk of the body happens to end there: 2 times in 1,244 batches, against 24. Reads now also end at each `embedding`.

**Fix.** After a syntax error, the decoder reads the value again. The text up to the error is then buffered, so nothing moves. Valid requests take no extra work.

**Test.** `TestSyntaxErrorInAPayloadHasItsPathAtEveryChunkSize`.
