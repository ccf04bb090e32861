# R54: one long or misencoded value failed a whole batch (open in part)

**Found by** a model reviewer of the documents, as CON-13.

**How it showed.** A payload of 3 MB gave HTTP 413 for every operation of `POST /v1/write`, and a byte that is not UTF-8 gave HTTP 400.
Nothing was written. An invalid operation must fail alone.

**Cause.** The tokenizer buffers a whole value, so the decoder ended the document at 1 MiB.

**Fix.** In an HTTP batch, the decoder skips a long array or object token by token, and discards the rest of a long string.
It still [validates that part](bug-R59-malformed-long-string.md).

**Tests.** `TestLongValueFailsOnlyItsOperation` and `TestLongValueFailsAlone`. `TestMalformedJSONAppliesNothing` expected the old
status for a long string. It now requires a refusal for a long number, and for a truncated document with a long string.
A model tester who did not write that change found the test as strict: the one case that it lost is well-formed JSON, which `TestLongValueFailsAlone`
now covers. Both replacements follow a valid operation, and the test still requires that its record is absent. R59 added two cases.

**Cost.** A node reads the rest of such a request, up to 16 MiB.

**Open.** These still fail the whole request:

- Invalid UTF-8. Such a body is neither JSON nor a protocol buffer, and its other text is probably
  [misencoded too](bug-K48-surrogate-fails-batch.md), so applying it could store wrong values. `r54_invalid_utf8_fails_batch.py` shows it.
- A JSON number of over 1 MiB, a key of that length before a nested object or array, and a gRPC operation of over 1 MiB. No fix was tried. The Go client fails such an operation alone, before it sends the others.
