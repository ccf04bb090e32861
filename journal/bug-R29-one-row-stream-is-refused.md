# R29: `import --resume` refuses a new stream of one row (open)

**Found by** a model tester of the fixes. The fix of [L50](bug-L50-truncated-first-row.md) caused it.

**Symptom.** After a complete import that began with `m10`, a stream of one JSON object for `m1` got `cannot resume`. Release 0.4.0 imports it.

**Cause.** `mayBeFirstRowPrefix` ignores the format, although a valid JSON object cannot be a truncated row with another id.

**Fix.** None. Compare the ids only for CSV.

**Test.** `test/knownbugs/scripts/r29_one_row_stream_is_refused.py`, as an expected failure.

**Cost.** None, since nothing was changed.
