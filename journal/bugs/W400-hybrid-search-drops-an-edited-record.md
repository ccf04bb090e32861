# W400: a hybrid search omits a record whose edit moves it between the rankings

**Found by** a model tester.

**How it showed.** One put changed the title and the embedding, so that the record left one ranking and entered the other. 145 of 200 bounded searches after such a put omitted it.

**Cause.** The index of the old ranking proposed the record, and only that ranking evaluated it. An edit between the two scans could also keep both from proposing it.

**Fix.** Such candidates are evaluated in both rankings, and the vector scan also returns the rows that were edited since the text scan and that reach a ranking.

**Test.** `checkEditsBetweenRankings` in `TestReadsKeepRecordsThatAreEditedMeanwhile`.

The mechanism and its cost are in [reads beside edits](../reads-beside-edits.md).
