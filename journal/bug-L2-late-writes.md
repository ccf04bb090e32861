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

**What remains.** A proxy that holds a request for over 10 minutes and then opens a new connection sends the same bytes as a client that reuses an expired key.
Only keys that are never forgotten could tell them apart. [L72](bug-L72-write-after-a-suspend.md) covers a suspend.
Since [L60](bug-L60-repeat-outlives-key.md) that takes over 16 minutes, and `l2_proxy_delivers_expired_write.py` shows it.
The clients could state when a call began on a node's clock. That was not built: a proxy may deliver the request to any node, or to a restarted one, which cannot
read another process's monotonic clock. It needs a clock of the whole cluster, a round trip before a client's first write, and new fields in both protocols.

**Tests.** `TestWritesThatWaitedInTheSocketsOfAPausedNodeAreNotApplied`, `TestConnectionThatWaitedThroughASlowStartIsOutdated`,
`TestPeerCallAfterItsDeadlineIsNotApplied`, `TestAdmittedWriteAfterItsDeadlineIsNotLogged`,
`TestWriteThatIsLoggedInALaterTermIsRefused` and `TestResultLastsTenMinutesFromTheLastSuccessfulAttempt`.

**Cost.** After a pause of more than 15 s, the first write on each older connection fails with a retryable error. A coordinator's first write
with a key to each leader process takes a second call, as does the first after about 12 idle minutes. Operations with a key that have not reached
the log in 30 s are `UNAVAILABLE`. The peer protocol has two new fields.
