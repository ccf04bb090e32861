# W35: Python sent a `timedelta64` without its unit

**Found by** a model developer.

**How it showed.** In a payload, 2 units of `15ns`, `ns`, `3M` or `Y` were all encoded as `2`. Units from microseconds to days were refused.

**Cause.** NumPy's `tolist` returns the bare count for a unit that `datetime.timedelta` cannot hold.

**Fix.** Every `timedelta64` is refused, with its path and a conversion.

**Test.** `test_duration_is_refused`.

**Cost.** A program that relied on the count of nanoseconds must convert it.
