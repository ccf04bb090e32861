# K48: half an emoji in one keyword failed a whole batch

**Found by** a model reviewer of the documents, as CON-13.

**How it showed.** JavaScript writes a string that was cut inside an emoji as `"New \ud83d"`. One such id, keyword or key in
`POST /v1/write` gave HTTP 400 for every operation, although an invalid operation must fail alone.

**Cause.** The decoder treated the escape as the end of the document, like malformed JSON.

**Fix.** The error belongs to its operation. Bytes that are not UTF-8 still fail the request: such a body is neither JSON nor a valid
protocol buffer, and its other text is probably in the wrong encoding too.

**Test.** `TestUnpairedSurrogateFailsOnlyItsOperation`.

**Cost.** None.
