# R76: the Python client refused a dictionary whose key shadows `items`

**Found by** a model tester's comparison with the client of 0.4.0.

**How it showed.** A `dict` that is its own `__dict__` and has the key `items` gave `InvalidArgumentError`. 0.4.0 stored it.

**Cause.** The conversion called `value.items()`.

**Fix.** `_convert_mapping` iterates and indexes, which no instance attribute can shadow.

**Test.** `test_key_may_shadow_a_method_of_its_dictionary` fails without the fix.

**Cost.** Not measured.
