# H98: a Python long poll waited for a paused node

**Found by** a model tester of the clients, from the code.

**How it showed.** With one of three nodes paused, `read_changes(wait=20)` took 17.9 s, although a change was ready.
A silent endpoint should be left after `attempt_timeout` (3 s).

**Cause.** `wait` was added to the socket's timeout, and nothing checked the node meanwhile.

**Fix.** A long poll has the health checks of `verify`. A monitored request now keeps its connection.
The client still tries the endpoint again after 5 s, as documented, which takes `attempt_timeout` each time.

**Test.** `test_long_poll_ends_at_a_silent_endpoint`. `test_long_polls_reuse_their_connection` guards the reuse.

**Cost.** A thread for each long poll, and a health check on a new connection for every 1.5 s that it waits.
