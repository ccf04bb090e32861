# H43: a waiting backfill did not start again after deletes

**Found by** a model tester of index maintenance. The fix of B6 caused it, so no release has it.

**Symptom.** A backfill of long lists waited for memory, and still waited after 90% of the records were deleted. Conversely, each purge restarted it in vain.

**Cause.** The memory required for the next attempt was fixed at the failure. Removing the field's values frees none, because they are not indexed meanwhile.
Any new schema object ended the wait, and every change of the metadata brings one.
A batch that dropped a pending list also got a negative weight, which overflowed the builder's measured rate.

**Fix.** The requirement falls in proportion to a sample of the stored values. Only a change of the indexed fields ends the wait early. The weight is at least 0.

**Test.** `TestWaitingBackfillResumesWhenItsValuesShrink`, `TestUnchangedFieldsDoNotRestartAWaitingBackfill` and
`TestBatchThatSuspendsAListBackfillKeepsTheDrainRate`.

**Cost.** While a backfill waits, its node reads up to 1,024 records a second.
