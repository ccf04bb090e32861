# H365: one update that cleared a text field stopped a cluster at 70% of its capacity

**Found by** a model tester.

**Symptom.** All three indexes ran out of memory halfway through the update. Searches were `UNAVAILABLE`, and even price edits were refused.

**Cause.** A patch of one text field indexes the record's whole text again. An update goes in key order, in which the index is larger, and admission charged nothing for the text that a patch keeps.

**Fix.** The limits count the [size in the worst order](../text-index-size.md), so such an update needs no memory, and finishes on a full node.
A node can still be overcommitted, after an upgrade or with a lower limit. It reports that, the leader logs it in the entry's header, and the operations that leave a changed text then fail, so the update waits.

We did not charge the kept text as new memory, as the report proposed. That would have refused the removal of text on every full node.

**Tests.** `TestFullNodeOfGroupedTextsRebuildsRestoresAndRewritesThem` and `TestOvercommittedNodeServesAndDropsATextField` in `test/features`, and `TestOvercommittedShardRefusesOnlyAPatchThatKeepsSomeText`.

**Cost.** One byte in each log entry of version 6. The flag protects a cluster only once its upgrade is finalized.
