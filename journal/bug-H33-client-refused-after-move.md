# H33: one down endpoint blocks a running client after a move (open)

**Found by** a model tester of the fixes of identity.

**Symptom.** After all peer addresses changed, a running import made no progress while one of its three endpoints was down.

**Cause.** A moved cluster has a new incarnation, as a copy does. A client follows it only when every endpoint reports it, because a silent endpoint may be the original.

**Fix.** None. Following a majority of the endpoints would let a client write to a copy again, which is L4, and worse.

**Test.** `test/knownbugs/scripts/h33_client_refused_after_move.py`, as an expected failure.

**Cost.** This is a cost of the fix of L4.
