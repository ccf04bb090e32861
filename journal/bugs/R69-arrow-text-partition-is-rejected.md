# R69: import ignores pandas' Arrow types of a partition

**Found by** a model tester of import and the Python client.

**How it showed.** The text `2.0` or `nan` in a partition of the type `large_string[pyarrow]` was rejected. It was imported before the fix
of W47. Also rejected are 4006381333931 as `double[pyarrow]`, and the text `2.0` as a `category`, whose metadata lacks the type of its
values.

**Cause.** `findDtype` and `appendCell` know only `unicode`, `string`, `str`, `float32` and `float64`.

**Fix.** `findKind` reads both type names in the metadata, in the spellings of NumPy, pandas and Arrow. Arrow prints the float 2.0 as `2`,
so a `category` that it wrote is text unless it is `nan` or has an exponent. Those stay ambiguous, as does fastparquet's category `2.0`: a
string and a float give the same path and metadata.

**Test.** `TestPartitionHasItsArrowType` fails without the fix.

**Cost.** Not measured.
