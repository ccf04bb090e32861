# L93: the Python client drops attributes of a dataclass that 0.4.0 stored

**Found by** a model tester of import and the Python client.

**How it showed.** A put was acknowledged without an attribute that `__post_init__` had set, which 0.4.0 stored. An undecorated subclass,
which 0.4.0 refused, loses its own attributes too. A dataclass that is a `Mapping` loses its declared fields, which 0.4.0 stored.

**Cause.** `_unwrap_object` reads only `dataclasses.fields`, and `_convert_value` tests for `Mapping` first.

**Fix.** `_convert_dataclass` stores the declared fields, and every other attribute in `__dict__` or `__slots__` that has no leading
underscore. A `dict`, or a `Mapping` that only inherits from a dataclass, also keeps its items, as in 0.4.0.

**Test.** `test_dataclass_keeps_its_public_attributes` and `test_dataclass_that_is_a_mapping_keeps_its_fields` fail without the fix.

**Cost.** The time was not measured. A declared field such as `_lock` that has no JSON form stays an error, although 0.4.0 skipped it:
skipping would also drop an `_id` of such a type. A dataclass that is a list, a string or a number is stored as that alone.
