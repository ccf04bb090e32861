# W11: the Python client stored missing values as data

**Found by** a model tester of the clients.

**Symptom.** NaT became a date in 1677, a masked row's hidden values were stored, and NaN in a structured row became null. A transposed array of dates was stored as integers.

**Cause.** The check for missing values ran only if the encoded text had `null`, and did not enter structured values or the rows of a list.

**Fix.** The check always runs, and covers both. Dates are encoded alike in every memory layout.

**Test.** `tests/test_values.py` of the Python client.

**Cost.** Encoding a put with three fields and 64 dimensions took 8.0 µs instead of 2.6 (best of 15, on a busy machine).
