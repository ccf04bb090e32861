# T6: the history checker timed out on a valid history

**Found by** CI on a machine whose disk stalled for tens of seconds.

**How it showed.** `TestSeededUpgradeSchedules/3` reported that one id `could not be linearized within 1m0s`. The id had a put, 17 reads of that version, a purge and another put.

**Cause.** About 20 attempts at one purge had no answer. Each added steps that never end, and Porcupine tried their subsets.

**Fix.** Of the purges with one filter that never end, only the earliest has steps. It permits a delete after every create that a later one does.
Omitting optional steps cannot make an invalid history pass.

**Test.** The case `many purges never end` of `TestValidHistoriesPass` times out without the fix. The saved history now passes in 2 s.

The same run, and one of `TestEveryFault`, also exceeded 45 s for a join. Opening an empty store took 4 to 7 s then, at a load average of 160, and the logs show progress until the timeout.

**Review.** A model tester who did not write the change read it, and found the checker as strict. In the register and the feed model, a purge step that never ends
can always be ordered last, so a valid order without it extends to one with it: the change accepts no history that was rejected. It also rejects no valid one,
because the earliest purge has a step for each create that a later one has, and each starts earlier. Purges that end, or have another filter, keep their steps,
and the timeline of the query checks still uses every purge.
