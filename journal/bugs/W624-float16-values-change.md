# W624: narrow floats changed in an import, and float64 is rounded twice to float16

**Found by** a model tester.

**How it showed.** The Parquet FLOAT16 0.0999755859375 was stored in a `float64` field as 0.099975586. Also, about 1 in 16,000 float64 values in a `float16` embedding is one unit in the last place from the nearest float16.

**Cause.** Import printed the shortest text for a float32. For an embedding, the HTTP decoder, the Python client and import rounded to float32, and the node rounded that to float16.

**Fix.** FLOAT and FLOAT16 values, also of partitions, keep their exact values in a `float64` field.

The second rounding errs only if the float32 is midway between two float16 values, and its source is not. Each parser now makes a corrected copy of such an embedding,
with the adjacent float32 on the source's side (`vector.Corrections`). The code that has the schema uses the copy for a float16 embedding, and the original for a float32 one.

| interface | how the correction reaches the element type | a repeat of a write by 0.6.0 |
|---|---|---|
| HTTP | In the request's context, so every encoding uses its own schema. | `version.NearestFloat16` keeps the old fingerprint until the finalization. After it, a `KEY_REUSED` looks up the other encoding. |
| Python | Such a row is sent as a JSON array, with a number that has the same float32 and is on the source's side. | As for HTTP. A node of 0.6.0 reads the same float32. |
| `put`, `patch` | They read the schema if there is a correction. | After `KEY_REUSED` they send the uncorrected values. |
| `import` | It has the schema. | Its digest covers the uncorrected row, and a record with either rounding matches the row. |

gRPC and the Go client take float32, which was always rounded once.

**Rejected.**

- Rounding to odd in the parser is right for float16, and wrong for float32.
- A decoder that reads the node's schema would change a float32 embedding if that schema is outdated.
- A new field in gRPC would be refused by nodes of 0.6.0, and be a feature.
- Rounding every decimal by its own value moves the bug to float32 sources. `1.0004883` is the shortest text of the midpoint 1.00048828125, and lies above it.
  The Python client sends its first batch as such text and later ones in binary, so one array would get two results and two fingerprints. A shortest text therefore stands for its float32.

**Cost**, for 768 dimensions on a busy AMD EPYC. gRPC and packed embeddings have no new work for each value. A write with JSON or CSV numbers is scanned for midpoints with either element type:
`BenchmarkAddDecimals` took 1.2 to 4.6 µs beside 15 to 27 µs of parsing. In Python, float32 is unchanged. A float64 row takes 13 to 16 µs to encode instead of 10, and 4.5% of them are sent as text, which adds 13% to the bytes.

**Limits.** The commands and the Python client of 0.6.0 still round twice, and get `KEY_REUSED` if they repeat a corrected write.

**Tests.** `TestParquetFloatKeepsItsExactValue`, `TestCorrectionsGiveTheNearestFloat16AroundEveryMidpoint`, `TestEveryInterfaceRoundsANumberOnce`, `TestCommandsRecognizeTheUncorrectedFormOfAWrite`,
`TestRoundedWriteIsRecognizedThroughoutTheUpgrade`, and Python's `test_values_near_every_float16_midpoint_are_rounded_once`.
