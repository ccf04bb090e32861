# L3: a retried `expiry set` applied again after `expiry clear`

**Found by** a model tester who followed up leads.

**How it showed.** `expiry set` started at a node that was cut off, and succeeded at another. `expiry clear` succeeded too. When the links returned,
the first attempt restored the schedule, which deleted 200 records.

**Cause.** Clients repeated administrative calls because two attempts in a row have the effect of one. That is untrue if another call comes between them.
`ClearExpiry`, `AddIndex`, `DropIndex` and `Decommission` (of a name that a new node has taken) had the same defect.

**Fix.** The Go client, and so the command line, gives each call an idempotency key. The update of the metadata records a hash of the key and the request
in the same compare-and-swap, also if the request changes nothing, and an attempt whose hash is recorded succeeds without effect. The metadata keeps 256 hashes.
An attempt that 256 requests have overtaken since it reached its node is refused. `CancelPurge` needs no key, because purge IDs are not reused, and `CreatePurge` is not retried.

A request without a key keeps the documented meaning of an unknown outcome.

**Tests.** `TestLateAttemptsOfAdministrativeRequestsUndoNothing`, `TestRequestTakesEffectOnceAlsoBeyondTheHistory` and `TestAttemptsOfAnAdministrativeCallShareOneKey`.

**Cost.** Metadata state version 3, with up to 256 more numbers. A request that changes nothing now commits an update. The fix needs every node upgraded.
