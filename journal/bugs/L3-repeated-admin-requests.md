# L3: a retried `expiry set` applied again after `expiry clear`

**Found by** a model tester who followed up leads.

**How it showed.** `expiry set` started at a node that was cut off, and succeeded at another. `expiry clear` succeeded too. When the links returned,
the first attempt restored the schedule, which deleted 200 records.

**Cause.** Clients repeated administrative calls because two attempts in a row have the effect of one. That is untrue if another call comes between them.
`ClearExpiry`, `AddIndex`, `DropIndex` and `Decommission` (of a name that a new node has taken) had the same defect.

**Fix.** The Go and Python clients, and so the command line, give each call an idempotency key. The update of the metadata records a hash of the key and the request
in the same compare-and-swap, also if the request changes nothing, and an attempt whose hash is recorded succeeds without effect. The metadata keeps 256 hashes.
An attempt that 256 requests have overtaken since it reached its node is refused. `CancelPurge` needs no key, because purge IDs are not reused, and `CreatePurge` is not retried.

**Without a key.** A plain HTTP request that waited at a cut-off node, or in the socket of one that was paused for 5 s, still restored the schedule, and 200 of 500 records
were deleted. So would a request with a key whose client gave up. Every such request is now recorded, with 16 bits that identify its subject: the schedule, one index or one node.
A request is refused with `UNAVAILABLE` if it would change its subject, and the metadata has a request for that subject which the node did not know when this one arrived.
A request is published to every responsive node before it succeeds, so the next one is not refused. A silent node delays it by 500 ms. For 2 s after a pause of that length,
a request on an older connection therefore counts as having arrived before the pause.

**What remains.** A request without a key that the network or a proxy delays has the same bytes as a new one, and applies when it arrives.
The [fault model](../../docs/reference/guarantees.md#fault-model) states this limit.

**Tests.** `TestLateAttemptsOfAdministrativeRequestsUndoNothing`, `TestRequestTakesEffectOnceAlsoBeyondTheHistory`, `TestAttemptsOfAnAdministrativeCallShareOneKey`,
`TestAbandonedRequestWithoutAKeyUndoesNoLaterRequest`, `TestOvertakenRequestIsRefusedOnlyIfItChangesTheSameSubject` and `test_attempts_of_an_administrative_call_share_one_key`.

**Cost.** Metadata state version 3, with up to 256 more numbers. A request that changes nothing now commits an update. The fix needs every node upgraded.
Of two concurrent requests for one subject, one may get a retryable error. Each listener's pause detector wakes four times a second instead of once.
