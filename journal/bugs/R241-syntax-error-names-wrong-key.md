# R241: a syntax error in a payload names a wrong key (open)

**Found by** a model tester, which sent the same random JSON to this release and to 0.5.0.

**Symptom.** `{"payload": {"embedding": [1 2]}}` is refused with a message that names `payload.` instead of `payload.embedding`. The code and the byte offset are right.

**Cause.** Probably the tokenizer keeps a slice of the key while a further read moves its buffer. That was not confirmed in its source.
Release 0.5.0 does the same when a chunk of the body happens to end there: 2 times in 1,244 batches, against 24. Reads now also end at each `embedding`.

**Fix.** None. The path could stop at the payload, but would then say less in all other cases.

**Test.** `test/knownbugs/scripts/r241_syntax_error_names_wrong_key.py`, as an expected failure.
