# H44: during an upgrade, a shard that was once recovered never completed a removal

**Found by** a model tester of the fixes. The fix of [L46](L46-recovered-replica-during-upgrade.md) caused it, so no release has it.

**Symptom.** The only upgraded node paused for longer than `--replace-after`. It then stayed unready, and blocked the shard's next repair.

**Cause.** After any recovery, however old, the answers of 0.4.0 nodes did not count.

**Fix, test and cost.** Those of [L51](L51-restart-destroys-recovered-replica.md). The test ends with the removal of a recovered replica.
