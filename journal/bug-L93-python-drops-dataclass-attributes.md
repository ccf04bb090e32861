# L93: the Python client drops attributes of a dataclass that 0.4.0 stored

**Found by** a model tester of import and the Python client.

**How it showed.** A put was acknowledged without an attribute that `__post_init__` had set, which 0.4.0 stored. An undecorated subclass,
which 0.4.0 refused, loses its own attributes too. A dataclass that is a `Mapping` loses its declared fields, which 0.4.0 stored.
`l93_python_drops_dataclass_attributes.py` shows it.

**Cause.** `_unwrap_object` reads only `dataclasses.fields`, and `_convert_value` tests for `Mapping` first.
