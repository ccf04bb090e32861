# H150: a failure of the last upgraded node stopped all writes with a key

**Found by** a model tester of the operator's tools.

**How it showed.** Three nodes were upgraded in turn from 0.3.0 or 0.4.0, and the last was killed directly after its start. The other two then refused every write with an
idempotency key, which the clients always send: `the request needs log entry version 4, which not every replica is known to support`. That lasted until each run ended, after 20 to 40 s.
`status` warned only of the node that was down, and of under-replicated shards.

A broken link between a leader and the last upgraded node has that effect on the leader's shards, and needs no timing. Without a fault, one write got the same error
in an upgrade whose nodes took new IP addresses behind a DNS cache of 5 s.

**Cause.** `dataservice.Service.Write` requires version 4 for a write with a key as soon as the metadata has it for every node. The leader admits only the version that
`getEntryVersion` returns, which prefers a member's last report to the metadata. A report is kept when a poll fails, so one from before the upgrade counts until the next successful poll.
Polls of a node that is down can be a second apart. By reasoning, the outage ends only when that node answers, is removed from the shard, or the leader restarts.

**Fix.** A recorded version 4 takes precedence over any report, because no earlier release starts on that node's directory.

**Test.** `TestOnlyRecordedVersion4OverridesAnEarlierReport`.

**Cost.** One more lookup in the metadata for each member, which was not timed.
