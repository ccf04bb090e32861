# H33: one down endpoint blocks a running client after a move

**Found by** a model tester of the fixes of identity.

**Symptom.** After all peer addresses changed, a running import made no progress while one of its three endpoints was down.

**Cause.** A moved cluster has a new incarnation, as a copy does. A client follows it only when every endpoint reports it, because a silent endpoint may be the original.

**Fix.** None is safe. A client is idle in both of these runs, and its third endpoint is silent at the end:

1. The cluster stops. The volumes of n0 and n1 are attached to nodes with new peer addresses and the same client addresses.
2. The cluster stops, and those two volumes are copied block by block. The originals start again, and move one at a time to new addresses,
   so they keep their incarnation. The copies then start as in the first run, while n2 is paused or restarting.

The nodes at the first two endpoints have the same disks and addresses in both runs, and reach no other node. So they send the client the same
messages, whatever the protocol. A client that follows them in the first run also does in the second, where it acknowledges writes that the
running original never gets. That is L4. The present client waits for n2 there, and continues with the original.

A second review found no flaw in that argument. Following a majority of the endpoints, or any timeout, is the same choice in both runs.
Only an operator's statement that the original has ended could separate them, and restarting the program is such a statement.

Both clients now name this cause in the error of the endpoint that is down, which used to be only a refused connection.

**Cost.** This is a cost of the fix of L4.

**Fix by [declared identity](../declared-identity.md).** A move keeps the incarnation, so clients have nothing to follow.

**Test.** `TestClientContinuesAfterAMoveOfTheWholeCluster`.
