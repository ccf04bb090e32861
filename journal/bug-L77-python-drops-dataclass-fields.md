# L77: the Python client drops fields of a dataclass payload

**Found by** a model tester of the clients and connectors. It is open, and no fix was tried.

**How it showed.** A put was acknowledged, but the stored payload lacked `_id`, and a default with `init=False`.

**Cause.** orjson encodes the instance's `__dict__`, and skips names that start with an underscore. `OPT_PASSTHROUGH_DATACLASS` would let the client list the fields itself.

**Test.** `l77_python_drops_dataclass_fields.py` is expected to fail.
