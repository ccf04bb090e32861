# H1140: a backup by the command of 0.6.0 was restored without its text index

**Found by** a model tester. It is in no release.

**Symptom.** After the finalization, a scheduled backup with the old command succeeded. Its restored cluster refused text searches, and for good if it was nearly full.

**Cause.** The rebuild that follows the finalization showed the text fields as `building`, which a client of 0.6.0 takes for an index that does not answer.
A program that waits until no index is building, as the TypeScript example does, would also have waited for it.

**Fix.** No request has started that build, so its fields stay `ready`, with `rebuilding` and the progress.

**Test.** `TestTextIndexStaysReadyOnlyWhileItsAnalyzerIsUpgraded`. The tester's script passed once with the old command.
