# R36: a payload with half a surrogate pair could not be restored over HTTP

**Found by** a model tester of the clients.

**How it showed.** `import` stored the payload `"Like new \ud83d"`. `restore_records` then refused its whole batch, Python could not write the record back,
and `query --json | import -` did not recognize the page.

**Cause.** gRPC accepts any JSON text in UTF-8. The HTTP decoder, `decodePage` and orjson also refused the escape of an unpaired surrogate.

**Fix.** Such records exist in clusters of 0.4.0, so every interface accepts the escape inside a payload. The HTTP decoder checks the UTF-8 of each value itself,
and still refuses the escape in an id, a name or a keyword. Python encodes a payload a second time, with escapes, if orjson has refused a surrogate.

**Tests.** `TestPayloadKeepsUnpairedSurrogates`, `TestPageWithAnUnpairedSurrogateInAPayload` and `test_payload_with_an_unpaired_surrogate_is_written_back`.

**Cost.** One more pass over the text of each HTTP value, which was not measured. A node of an earlier release still refuses the whole HTTP request.
