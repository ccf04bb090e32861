# A repeated `fork` reported success, or an unknown outcome, wrongly

**Found by** a model tester, as a lead. The model developer of the fix reproduced it on 0.6.0, and found the third fault.

| how it showed | cause | fix |
|---|---|---|
| The command printed "Forked" while a rebooted sole voter served nothing. | A finished fork returned at once. | It now fails with the advice of `status` while one of its nodes waits. |
| After a crash during the command, its repeat with several endpoints ended in `OUTCOME_UNKNOWN`, in 2 of 5 runs. | The client kept the ID of the unfinished fork. The repeat chose another, and a fork has no predecessors. | An unfinished fork has no public ID. |
| After a fork of two copies, one waited for the omitted node, in 3 of 14 runs. | Its confirmation outlasted the command, and then awaited the new vacancy. | A process that has itself entered the incarnation awaits no vacancy. None of 24 runs waited. |

A repeated `recover` also omitted the names of recovered fields and embeddings, and now lists them. `fork` still does not, because its response has no fields. `status` shows them.

**Tests.** `TestRepeatedForkReportsThatItsOnlyVoterWaits` and `TestUnfinishedForkHasNoPublicID`.
