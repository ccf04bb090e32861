# W71: the Python client ignores an enumeration member's value

**Found by** a model tester of import and the Python client.

**How it showed.** A member of a `(float, Enum)` whose `__new__` sets another `_value_` was stored as its float. 0.4.0 stored its value.
With `str` or `int`, 0.4.0 has the same fault. `w71_python_ignores_enum_value.py` shows it.

**Cause.** `_convert_value` tests for `str`, `int` and `float` before `Enum`.
