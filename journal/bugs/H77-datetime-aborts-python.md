# H77: a NumPy date in a payload aborted the Python process

**Found by** a model tester, as a lead.

**How it showed.** orjson aborted at `datetime64[15m]`. A sweep over the units found the same for `datetime64[M]` before 1970. It also found that 2^62 days
became 1970-01-01, and that nanoseconds were dropped.

**Cause.** The client checked values only after encoding them, and checked dates only for NaT.

**Fix.** The check precedes the encoding, and refuses these dates with `InvalidArgumentError`. A model tester of the fix found that it skipped the value of an `Enum` member, which it now covers.

**Test.** `test_date_that_orjson_cannot_encode_is_refused` aborts without the fix. `test_value_of_an_enum_member_is_checked` covers `Enum`.

**Cost.** A date with a fraction of a microsecond needs an explicit conversion.
