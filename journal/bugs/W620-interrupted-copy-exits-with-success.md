# W620: an interrupted `changes --no-follow` exited with 0

**Found by** a model tester.

**How it showed.** After SIGTERM, a copy had 1,000 of 10,000 records, and status 0.

**Cause.** A signal counted as the usual end, which it is only while the command follows the feed.

**Fix.** Without following, a signal is a failure. So is a last page that lacks an unavailable shard, which had the same effect.
The same tester saw that a repeated `--if-version`, `--max-count` or `--payload` kept the last value. Those are now refused, like a repeated `--filter`.

**Test.** `TestChangesWithoutFollowFailsUnlessItsOutputIsComplete` and `TestAmbiguousArgumentsSendNothing`.
