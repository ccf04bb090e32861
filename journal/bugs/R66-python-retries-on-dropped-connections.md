# R66: the Python client retries on idle connections that a firewall has dropped

**Found by** a model tester of the clients and connectors.

**How it showed.** A firewall dropped the packets of six idle connections to three endpoints. New connections worked, but `get` failed with `UNAVAILABLE` after 30 s.

**Cause.** A timeout closes only its own connection. Each retry takes another idle one, with twice the timeout.

**Fix.** A failed request closes the idle connections of its endpoint.

**Test.** `test_timeout_closes_the_other_idle_connections` fails without the fix.

**Cost.** New connections after each timeout or reset.
