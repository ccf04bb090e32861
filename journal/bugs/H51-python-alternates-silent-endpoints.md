# H51: a Python call alternated between two silent endpoints

**Found by** a model tester of the clients.

**How it showed.** Two of a client's three endpoints were paused. About a third of its first reads failed after 21 s, without an attempt at the third.

**Cause.** A failed endpoint was avoided for 5 s, but the next attempt could take longer. The rotation then chose it again.

**Fix.** An endpoint that has failed since a call began is avoided for the rest of that call, until all have failed.

**Test.** `test_call_tries_every_endpoint_before_it_repeats_one` failed before the fix, for a read and a write.

The Go client avoids an endpoint until it answers a probe, and does not have the bug: `TestCallReachesTheEndpointBetweenTwoSilentOnes`.

**Cost.** None.
