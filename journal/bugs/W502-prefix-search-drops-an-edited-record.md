# W502: a prefix query omits a record whose edit has a new completion

**Found by** a model tester.

**How it showed.** After a put changed `xps9000` to `xps9001`, every bounded request for the prefix `xps` omitted the record. From reading, counts and strong requests did too, if the edit came between the list of completions and the scan.

**Cause.** The prefix was replaced by the completions that the indexes had at one moment.

**Fix.** The query carries the prefix. Nodes add new completions during their scans, and the coordinator accepts any word with the prefix.

**Test.** `checkEditsOfCompletions` in `TestReadsKeepRecordsThatAreEditedMeanwhile`, which also has counts and facets, and `TestPrefixFollowsEditsDuringARead`.

The mechanism and its cost are in [reads beside edits](../reads-beside-edits.md).

**The script can fail by chance** on a busy machine. It did so in 4 of 123 runs, always at its first edit, and in 2 of those without the trigger. A bounded request may ask another replica than the
strong one before it, and that replica had yet to index the record's creation. The project's test waits for the indexes of all replicas.
A model tester confirmed this with a bounded search at another replica right after a strong one. It omitted a new record in 95 of 110 trials without any edit,
and in none of 111 trials with an edit that began 250 ms later.
