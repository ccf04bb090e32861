# W483: a Python filter with a NumPy float32 missed the records with that value

**Found by** a model tester.

**How it showed.** pandas wrote a float32 column as Python floats, such as 4.900000095367432, and gave its `max()` as a float32, which the client sent as 4.9. A purge with `not_in` matched everything.

**Cause.** The client printed the shortest text of a float32 everywhere, but a node parses fields and conditions as float64.

**Fix.** Only embeddings and payloads get the shortest text. Every other float32 or float16 is widened exactly, as `float` does.

**Test.** `test_narrow_floats_match_their_python_values`.

**Cost.** A field that an earlier client wrote from `np.float32(0.1)` holds 0.1, and needs the filter value `0.1`.
