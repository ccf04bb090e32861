# W62: the Python client rounded a UTC offset

**Found by** a model tester of the clients and connectors, as a lead.

**How it showed.** A `datetime` with an offset of 3,590 s was stored with `+00:60`.

**Cause.** orjson rounds an offset to minutes, without a carry.

**Fix.** The conversion of [L77](L77-python-drops-dataclass-fields.md) calls `isoformat`, which gives `+00:59:50`.

**Test.** `test_datetime_keeps_its_offset` fails without the fix.

**Cost.** RFC 3339 has no offsets with seconds, so a strict parser refuses one.
