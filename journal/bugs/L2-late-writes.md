# L2: a node that resumed after 14 minutes applied completed writes again

**Found by** a model tester of clients.

**How it showed.** One of three nodes was paused for 830 s under load. Clients completed their puts at other nodes, and the records were then
deleted or repriced. When the node resumed, 16 to 22 deleted records returned and 19 to 24 prices were lost.

**Cause.** Saved results expire, and nothing bounded the age of a request. Every timeout started when a handler began, so a wait before that was free.
The same held for a connection that waited in the accept queue through a slow start, a peer call in the socket of a paused leader or relay,
and a command in a leader's queue.

**Fix.** The age is bounded along the whole path, on monotonic clocks only.

1. `inflight.NewListener` polls its accept queue and notices pauses of the process. If a connection was unread for more than 15 s, both servers
   refuse its writes and administrative requests, and close it. Reads are still served.
2. The coordinator gives a write with a key 30 s. It states that deadline on the leader's clock, as an offset from a reading in an earlier response,
   so a wait anywhere between the two counts. The leader checks it after it has taken the time of the entry,
   and replicas refuse an entry that was logged after another leader's term.
3. A retry that finds a result in an older generation saves it again. Every abandoned attempt was sent before that retry succeeded, so a delay in the
   network has the whole retention, however long the client retried. This part needs shard log entry version 4.

Rejected: an expiry time from the client, which plain HTTP clients do not send and a wrong wall clock breaks; and a longer retention, which only needs a longer pause.

**Through a proxy.** A proxy that held a request for over [16 minutes](L60-repeat-outlives-key.md) and then opened a new connection still made it apply again.
The clients now send `Lagbound-Call-Start`: when the call began, on the monotonic clock of each node process that they have read at that endpoint.
A node refuses a write unless its own clock is listed with a time of the last 315 s, and returns a reading. So another node, or a restarted one, refuses it too,
and no clock of the whole cluster is needed. The reading is in the error's body, because a proxy may drop response headers. The check follows the end of the request.
With a hold of 20 real minutes, the earlier binary restored a deleted record from the Python client's attempt, and this one answered HTTP 428.
`TestCallIsAcceptedOnlyUntilMaxAge`, `TestNodeRefusesAnAttemptOfAnExpiredCall`, `TestWriteNeedsARecentCallStartIfItHasTheHeader` and
`test_node_refuses_an_attempt_of_an_expired_call` cover it, and others cover wrong clocks and a round-robin balancer.
A client sends its first writes to each node process twice, and again after about two hours. That cost was not measured.

**What remains.** A delayed request without that header has the same bytes as that of a client that reuses an expired key.
Only keys that are never forgotten could tell them apart. The [fault model](../../docs/reference/guarantees.md#fault-model) states this limit.
`TestEveryAttemptOfAWriteHasItsDateAndKey` and `test_every_attempt_of_a_write_has_its_date_and_key` show that the clients are within it.
Nodes before 0.5.0 ignore the header.
[L72](L72-write-after-a-suspend.md) covers a suspend.

**Tests.** `TestWritesThatWaitedInTheSocketsOfAPausedNodeAreNotApplied`, `TestConnectionThatWaitedThroughASlowStartIsOutdated`,
`TestPeerCallAfterItsDeadlineIsNotApplied`, `TestAdmittedWriteAfterItsDeadlineIsNotLogged`,
`TestWriteThatIsLoggedInALaterTermIsRefused` and `TestResultLastsTenMinutesFromTheLastSuccessfulAttempt`.

**Cost.** After a pause of more than 15 s, the first write on each older connection fails with a retryable error. A coordinator's first write
with a key to each leader process takes a second call, as does the first after about 12 idle minutes. Operations with a key that have not reached
the log in 30 s are `UNAVAILABLE`. The peer protocol has two new fields.
