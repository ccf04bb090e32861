# R93: a Python client's first write fails after one slow attempt

**Found by** a model tester of clients.

**How it showed.** A client with one endpoint sent its first write, and got HTTP 428 with the node's time. The node then paused for 5 s. The call failed with `OutcomeUnknownError` after 3 of its 30 s.
After an earlier read, it succeeded. The README applies `connect_timeout` only while no node has ever responded.

**Cause.** `Transport.send_once` sets `_has_responded` after its loop of resends, so a response inside the loop does not count.

**Fix.** Every response counts.

**Test.** `test_first_write_is_retried_once_a_node_has_sent_its_time`, which fails without the fix.

**Cost.** None expected; not measured.
