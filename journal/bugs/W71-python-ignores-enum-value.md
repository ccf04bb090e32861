# W71: the Python client ignores an enumeration member's value

**Found by** a model tester of import and the Python client.

**How it showed.** A member of a `(float, Enum)` whose `__new__` sets another `_value_` was stored as its float. 0.4.0 stored its value.
With `str` or `int`, 0.4.0 has the same fault.

**Cause.** `_convert_value` tests for `str`, `int` and `float` before `Enum`.

**Fix.** `_convert_value` and the sort key of a set test for `Enum` first.

**Test.** `test_enumeration_member_becomes_its_value` fails without the fix.

**Cost.** A `str` or `int` member whose value differs from its base is now sent as its value, also as an id or in a filter. The time was not
measured.
