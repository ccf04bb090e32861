# L420: the commands of 0.5.0 printed `null` for later field types

A model tester found it. A job wrote such a record back, and erased five fields.

**Cause.** In 0.5.0 such a `Value` has no kind, which means "clear this field".

**Fix.** A node sends a Go caller that declares no record format two members of the oneof: the list `["$upgrade_client"]`, and then the real value. A decoder keeps the
last member that it knows. So 0.6.0 sees no difference, 0.5.0 prints the list, and no write or import accepts a list for such a field.
The Go client now declares its format in its user agent, so a later release can refuse it instead.

**Options that lost.** The plan was to refuse callers without a declaration. But the reads of 0.5.0 and 0.6.0 have the same messages, headers and user agent, so that would stop
every Go program of 0.6.0 at the first upgraded node. `$partial` is a `bool`, which 0.5.0 also reads as `null`. Other languages get no second member,
because some of their decoders may keep both.

**Cost.** Only for those callers, on one core of an AMD EPYC VM: 11 to 12 µs for a page of 24 records with three fields, and 54 to 72 µs with three more of later types (`BenchmarkGuardValues`).
Each such value grows by 19 bytes. The read of 0.5.0 still exits with 0.

**Test.** `TestCommandOfRelease050CannotEraseFieldsThatItCannotRead`, `TestCommandsOfThePreviousReleaseReadEveryType` and `TestGuardedValuesDecodeAsBefore`.
