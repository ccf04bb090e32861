# W624: narrow floats changed in an import, and float64 is rounded twice to float16

**Found by** a model tester.

**How it showed.** The Parquet FLOAT16 0.0999755859375 was stored in a `float64` field as 0.099975586. Also, about 1 in 16,000 float64 values in a `float16` embedding is one unit in the last place from the nearest float16.

**Cause.** Import printed the shortest text for a float32. For an embedding, the HTTP decoder, the Python client and import round to float32, and the node rounds that to float16.

**Fix.** FLOAT and FLOAT16 values, also of partitions, keep their exact values in a `float64` field.

The double rounding is **open**, and no code was written for it. Rounding to odd in the first step would be right for float16 and wrong for float32, so that step needs the element type.
The HTTP decoder and the clients have no schema, and gRPC carries float32. Values that are rounded to float16 before the write are stored exactly.

**Test.** `TestParquetFloatKeepsItsExactValue`. `w624_float16_is_rounded_twice.py` shows the open part.
