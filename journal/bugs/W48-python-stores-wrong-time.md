# W48: the Python client stores a wrong `datetime.time`

**Found by** a model tester of the clients and connectors.

**How it showed.** 01:02:03.040000 in a payload was stored as `01:02:03.40000`. So were 90 of the 1,000 whole milliseconds.

**Cause.** orjson 3.12.0 omits the fraction's leading zero.

**Fix.** The conversion of [L77](L77-python-drops-dataclass-fields.md) calls `isoformat`.

**Test.** `test_time_keeps_its_fraction` fails without the fix.

**Cost.** Not measured separately.
