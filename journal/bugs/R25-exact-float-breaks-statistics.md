# R25: `statistics.mean` refused a number that keeps its digits

**Found by** a model tester of the fixes.

**Symptom.** In Python, `statistics.mean` and `variance` raised `TypeError` for a payload's number such as `19.989999999999998`.

**Cause.** They convert their result with `type(number)(result)`. Since the fix of R22, that type was an enumeration without members.

**Fix.** A call of the type converts its argument as `float` does. A write still refuses a result that is NaN or infinite.

**Test.** Python's `test_statistics_accepts_a_number_that_keeps_its_digits`.

**Cost.** Not timed.
