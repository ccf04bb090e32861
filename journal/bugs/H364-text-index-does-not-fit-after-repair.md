# H364: a repair failed at 70% of the capacity

**Found by** a model tester.

**Symptom.** A node that received the snapshots of listings grouped by seller could not index them.

**Cause.** That of [H347](H347-text-index-does-not-fit-after-rebuild.md): a snapshot is indexed in key order. `EstimateFootprint` also scaled the sender's present size.

**Fix.** The recipient's estimate is the [size in the worst order](../text-index-size.md), for its own budget and share of the records.

**Tests.** `Rebuild` in `componenttest` compares that estimate with a real build. In one run by hand, four nodes at 55% with such listings decommissioned one, and the others ended at 72% and passed `verify`.

**Cost.** That of H347.
