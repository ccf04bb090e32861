# H20: one broken link failed metadata commands, `restore` and `verify`

**Found by** a model tester who followed up leads.

**How it showed.** The metadata leader and one other node could not reach each other. A third of the `purge`, `expiry` and `index` commands
failed after 10 s, although they had all endpoints. `restore` failed at both ends of the link, and `verify` had printed nothing after 40 s.

**Cause.** Only a call to a shard leader's data service had a relay. A node without a path to the metadata leader also kept a request
for 10 s, which is the commands' whole timeout.

**Fix.** A metadata exchange, a published state and a collected report are repeated through another member, if the direct call is slow or fails,
and a probe passes only through that member. The calls of `restore` and `verify` use a relay too. An update that finds no leader in 3 s is
`UNAVAILABLE`, so the client tries another node.

The leader's own polls stay direct. Raft has no relay, so a node that counted as live through one could keep replicas that receive nothing.

`verify` cannot check a replica that is cut off from its shard's leader. It had not hung: it fails after 46 s of attempts. It now names that cause,
and not a recovering index. That a `decommission` waited for such a replica is [H28](H28-broken-link-stops-moves.md).

**Tests.** `TestMetadataCallsPassABrokenLinkToTheLeader`, `TestUpdateWithoutAPathToTheLeaderIsRefusedBeforeItsDeadline`,
`TestRestorePassesABrokenLinkToALeader` and `TestVerifyPassesABrokenLink` failed before the fix.

**Cost.** One more metadata read for each administrative request. A call to a node that is down causes up to four probes.
`status` shows a node as live that answers only through a relay; the log has a warning. The protocol is unchanged.
