# H672: a backup of 0.6.0 did not fit nodes of the same size

**Found by** a model tester, before the release.

**How it showed.** A node of 0.6.0 with `language: en` was half full of inflected words. The restore of its backup into an equal node ended with `CAPACITY_EXCEEDED`.

**Cause.** A restore always built the text index with [version 2 of the analyzer](../words-in-the-text-index.md), which was 2.2 times as large for those texts.

**Fix.** The schema of a status, and so the manifest, names the version of the index that answers. `BeginRestore` gives the empty cluster that version, and waits
for its index. The automatic upgrade waits for the end of the restore. No version means version 1, so the commands and programs of 0.6.0 need no change.

The manifest's digest omits the new key, and a second digest covers it. With a new format version, or the key in the first digest, the `restore` of 0.6.0 would refuse the backup.

**Rejected.** Restoring every backup with version 1 would leave a full cluster of this release on the old rules. A fallback after a capacity refusal would also follow a temporary one.

**Tests.** `TestFullNodeWithTheFirstAnalyzerIsRestoredIntoAnEqualNode`, `TestRestoreLoadsWithTheAnalyzerOfTheSchema`,
`TestBackupWithTheSecondAnalyzerIsRestoredBeforeAndAfterTheFinalization` and `TestDamagedAnalyzerVersionIsDetected`.

**Cost.** The texts of an old backup are indexed twice. If the new index would fit alone but not beside the old one, the cluster keeps the old rules, as after a rolling upgrade.

## Text that counts more against the capacity

The [estimate of a rebuild](../text-index-size.md) does not limit a restore. These are single runs with a node of 0.6.0 with 128 MiB, filled to 95%, with 200 of 100,000 words in each text.

| texts | records | restore by this release | restore by 0.6.0 |
|---|---|---|---|
| All differ | 10,100 | Succeeds, with a capacity of 9,442 | Succeeds |
| Each 100 share their words | 27,300 | Fails at 16,385 | Fails at 14,818 |

The second row is what remains of [H347](H347-text-index-does-not-fit-after-rebuild.md): 0.6.0 accepted more than fits in the order of key hashes. A load in the order of versions
would group the texts again, but needs an external sort of the backup, and the node still could not rebuild its index. That was not built.
