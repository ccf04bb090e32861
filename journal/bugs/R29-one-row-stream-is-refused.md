# R29: `import --resume` refused a new stream of one row

**Found by** a model tester of the fixes. The fix of [L50](L50-truncated-first-row.md) caused it.

**Symptom.** After a complete import that began with `m10`, a stream of one JSON object for `m1` got `cannot resume`. Release 0.4.0 imports it.

**Cause.** Any last row without a line end counted as possibly truncated, although no prefix of a JSON object is valid.

**Fix.** A valid JSON row is whole. A CSV row stays ambiguous, and is refused with that cause.

**Test.** `TestWholeJSONRowWithoutLineEndStartsANewImport` fails without the fix.

**Cost.** None.
