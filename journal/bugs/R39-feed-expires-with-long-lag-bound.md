# R39: with a long lag bound, changes expired while their shard was unavailable

**Found by** a model tester of the core.

**How it showed.** With `--lag-bound 1h` and `--change-retention 10s`, a consumer got `CURSOR_EXPIRED` after an outage of 80 s.

**Cause.** The fix of [R15](R15-retention-during-outage.md) learns of an outage from the background barrier, which ran once per tenth of the lag bound.

**Fix.** That barrier runs at least once a second. A replica keeps no more than two of them per tenth of the bound, so its bounded list still spans the bound.

**Test.** `TestChangesDoNotExpireInAnOutageShorterThanTheLagBound`.

**Cost.** With a lag bound above 10 s, an idle replica takes as many barriers as with 10 s.
