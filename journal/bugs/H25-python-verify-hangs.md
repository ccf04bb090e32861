# H25: Python's `verify()` ignored every timeout while its endpoint was paused

**Found by** a model tester who followed up leads.

**How it showed.** With one of three nodes paused and `timeout=5`, one call in three was still blocked after 60 s.

**Cause.** A verification may take any time, so its socket had no timeout, and nothing else watched the endpoint.

**Fix.** While the call waits, a thread requests `/healthz` on another connection after each `attempt_timeout`. If that gets no response, it shuts the call's socket down,
and the attempt fails as `UnavailableError`.

**Tests.** `test_verify_ends_at_a_silent_endpoint` and `test_verify_outlasts_the_timeout_at_a_responsive_endpoint`.

**Cost.** One thread for each call, whose connection is not reused.
