# W500: a hybrid search returns a record's new version at the rank of its old one

**Found by** a model tester.

**How it showed.** While a put moved an embedding from near to far, 52 to 90 of 600 searches returned it first, beyond `max_distance`.

**Cause.** The page's records were read a second time. That read replaced the distance, but kept the score, and did not test `max_distance`.

**Fix.** The search keeps one version of each record, and fuses the rankings again after each read.

**Test.** `checkEditsBetweenRankings` in `TestReadsKeepRecordsThatAreEditedMeanwhile`.

The mechanism and its cost are in [reads beside edits](../reads-beside-edits.md).
