# W48: the Python client stores a wrong `datetime.time`

**Found by** a model tester of the clients and connectors. It is open, and no fix was tried.

**How it showed.** 01:02:03.040000 in a payload was stored as `01:02:03.40000`. So were 90 of the 1,000 whole milliseconds.

**Cause.** orjson 3.12.0 omits the fraction's leading zero. `OPT_PASSTHROUGH_DATETIME` would let the client call `isoformat`.

**Test.** `w48_python_stores_wrong_time.py` is expected to fail.
