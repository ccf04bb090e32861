# L14: a node of 0.3.0 dropped parts of gRPC requests during an upgrade

**Found by** a model tester of the known issues.

**Symptom.** With one 0.3.0 node left, a stub's purge with `exists` and `not_in` deleted 90 records that did not match. The Go client's `Update`,
and its `Put` with an unread embedding, were acknowledged, but kept the fields that they had removed.

**Cause.** 0.3.0 discards unknown protobuf fields. The Go client added the key that makes 0.3.0 refuse an operation only for lists, and stubs never add it.
0.4.0 had the same mistake for every message but `Condition`, `Filter` and `Value`.

**Fix.**

- The Go client adds the key for `upsert` and `replace_fields` too.
- A purge's `filter` has a new field number. Earlier nodes see an empty filter, which they refuse. Nodes still read the old number as `legacy_filter`,
  so programs with older stubs keep working. The Go client sends that field, with the key where needed, and so purges at any release.
- A node refuses an unknown field in any request, so no later release can repeat this.

**What has no fix.** Stubs of 0.4.0 that call a 0.3.0 node directly run no code of this release. The node discards the field while it decodes, so all that
it sends to upgraded peers is, byte for byte, what it sends for the valid request without that field. They could refuse one only by refusing both, which ends
the rolling upgrade, and a query that the node answers from its own replicas never reaches them.

Current stubs have that limit for writes and queries. Protobuf encodes each field by itself, and 0.3.0 skips each number that it does not know, so no choice
of numbers makes it refuse a request with a new field and accept the same request without it. Refusing all is acceptable for a purge, which is rare and
destructive, but not for the reads and writes that must continue during an upgrade. Those callers add the key.

**Tests.** `TestPreviousReleaseRefusesWhatItWouldDrop`, on the 0.3.0 binary, and `TestInvalidEncodingsAreRefused`.

**Cost.** Regenerated stubs can purge only at upgraded nodes. Each marked operation is 27 bytes longer.

**Closed in 0.6.0.** Releases 0.3.0 and 0.4.0 [can no longer run beside the current one](../version-gate.md), so the case cannot arise, and its script is gone.
`TestOldReleaseNeverRunsBesideTheCurrentOne` checks that with both binaries, and fails on 0.5.0.
