# L77: the Python client drops fields of a dataclass payload

**Found by** a model tester of the clients and connectors.

**How it showed.** A put was acknowledged, but the stored payload lacked `_id`, and a default with `init=False`.

**Cause.** orjson encodes the instance's `__dict__`, and skips names that start with an underscore. The client only checked a value, and then
let orjson interpret it.

**Fix.** `_convert_value` replaces the check. It reduces every value to JSON's own types or float32, so orjson sees no dataclass, date,
other NumPy type or subclass of a container. A dataclass has the fields of `dataclasses.fields`.

**Test.** `test_dataclass_keeps_every_field` and `test_subclass_is_read_through_its_methods` fail without the fix.

**Cost.** Undeclared attributes were lost, which [L93](L93-python-drops-dataclass-attributes.md) corrects. A put with 64 dimensions and a small payload took 13 to 21 µs
of CPU time to encode, against 23 to 26 µs before, in three alternating runs on a busy machine.
