# R54: one long or misencoded value failed a whole batch

**Found by** a model reviewer of the documents, as CON-13.

**How it showed.** A payload of 3 MB gave HTTP 413 for every operation of `POST /v1/write`, and a byte that is not UTF-8 gave HTTP 400.
Nothing was written. An invalid operation must fail alone.

**Cause.** The tokenizer buffers a whole value, so the decoder ended the document at 1 MiB.

**Fix.** In an HTTP batch, the decoder skips a long array or object token by token, and discards the rest of a long string.
It still [validates that part](R59-malformed-long-string.md).

**Tests.** `TestLongValueFailsOnlyItsOperation` and `TestLongValueFailsAlone`. `TestMalformedJSONAppliesNothing` expected the old
status for a long string. It now requires a refusal for a long number, and for a truncated document with a long string.
A model tester who did not write that change found the test as strict: the one case that it lost is well-formed JSON, which `TestLongValueFailsAlone`
now covers. Both replacements follow a valid operation, and the test still requires that its record is absent. R59 added two cases.

**Cost.** A node reads the rest of such a request, up to 16 MiB.

**Other values.** Invalid UTF-8, a JSON number of over 1 MiB, long keys or [white space](R61-array-element-counted-as-key.md) around a nested value, and a gRPC operation of
over 1 MiB still failed the batch. Each now fails only its operation and the later ones on its id.

- The JSON decoder validates and discards a long number like a long string. The keys that enclose a skipped value are charged, and no longer count toward its 1 MiB.
- The gRPC decoder discards a long operation as it arrives, except for its id. If a run of operations does not decode, it decodes them singly.
- The other operations of a misencoded batch are valid UTF-8, and apply as they would alone.

`TestUndecodableOperationFailsAlone`, `TestInvalidUTF8OrLongNumberFailsOnlyItsID`, `TestLongNumberIsValidatedWhereverItIsInterrupted` and
`TestLongWhitespaceBetweenTokensFailsNothing` are new. The cases that expected a whole batch to fail for these values moved to
`TestLongValueFailsOnlyItsOperation`, and `TestMalformedJSONAppliesNothing` has a malformed variant of each of its three.
`TestSkippedNestingIsChargedAndLimited` now reaches the limit of a decoded request. A full 128 MiB node peaked at 121 MiB with 15.6 MB of nested keys.

**Deep nesting.** JSON that is nested over 10,000 deep exceeds a constant of the tokenizer, and failed the whole request. At that depth, `skipContainers` now validates
the rest of the member with one charged byte per open container, and the tokenizer restarts inside the same operation. Shallower documents never reach that code.
`TestDeepValueFailsOnlyItsOperation`, `TestDeepValueIsValidatedLikeAShallowOne` and `TestDeepValueIsCharged` fail without it.
An empty 128 MiB node peaked at 74 MiB, instead of 71, under 16 clients whose payloads were nested 7.8 million deep. A batch of 750 payloads that were 10,001 deep took 1.6 s on a busy machine.

**Limit.** Over about 10 MB of nested keys exceed the documented 32 MiB of a decoded request.
