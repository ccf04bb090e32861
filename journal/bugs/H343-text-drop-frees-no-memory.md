# H343: on a full node, the drop of a text field freed nothing, and started a build that never ended

**Found by** a model tester.

**Symptom.** The dropped field kept its memory and its matches. `verify` was `UNAVAILABLE`, and every add `OVERLOADED`.

**Cause.** A drop built the smaller index beside the present one, and so needed the memory that it was to free. A suspended build also counted as a running one.

**Fix.** The drop marks the field as omitted from the present index. The builder finds the rows that still have it by their presence bits, and indexes them again without it.
It takes the oldest segment first. Key order would have caused [H365](H365-clearing-a-text-field-fills-every-index.md) on an overcommitted node, and left garbage in all segments at once.
A slice that lacks memory is halved. That was not enough for an exhausted index, as after a lowered limit, which has no room for one row. It discards its text index and backfills it instead.
The metadata leader converts an unfinished drop of 0.6.0 once the upgrade is finalized.

A second text index is still needed for a new language, weight or field. It now starts only if its estimate fits, comes after every other build, and is released when the node becomes full, even if it is complete.
While it waits, other adds are accepted. `verify` works beside any suspended build that no read uses.

We rejected two simpler fixes. Refusing the drop leaves a full node without the remedy that its errors name. Releasing the old index first stops all text searches for the length of a rebuild.

**Tests.** `TestTextFieldIsDroppedInPlaceOnAFullNode`, `TestDropOfATextFieldRecoversAnExhaustedIndex`, `TestReplacementThatDoesNotFitBlocksNothing` and `TestCompleteReplacementYieldsItsMemoryToWrites` in the builder,
and `TestBlockedTextRebuildBlocksNoOtherChange` in `test/features`.

**Cost.** The drop of one of several text fields is refused until an upgrade is finalized. A second text index must leave about 2.3% of the budget and 1.5 times the value reserve free. [W528](W528-dropped-text-field-still-matches.md) has the effect on reads.
