# R485: the Python client refused a pandas `Timestamp` outside fields

**Found by** a model tester.

**How it showed.** A `Timestamp` that `put` stored was refused in filters, facets and boosts.

**Cause.** The encoder took only the exact type `datetime`, to keep `NaT` out.

**Fix.** It takes any `datetime` with a zone, as fields do. `NaT` has none.

**Test.** `test_value_has_its_expected_text`.
