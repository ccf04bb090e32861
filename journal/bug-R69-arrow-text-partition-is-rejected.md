# R69: import ignores pandas' Arrow types of a partition

**Found by** a model tester of import and the Python client.

**How it showed.** The text `2.0` or `nan` in a partition of the type `large_string[pyarrow]` was rejected. It was imported before the fix
of W47. Also rejected are 4006381333931 as `double[pyarrow]`, and the text `2.0` as a `category`, whose metadata lacks the type of its
values. `r69_arrow_text_partition_is_rejected.py` shows it.

**Cause.** `findDtype` and `appendCell` know only `unicode`, `string`, `str`, `float32` and `float64`.
