# R1141: a restore into nodes of 0.6.0 silently omitted the text settings

**Found by** a model tester. It is in no release.

**Symptom.** A finalized cluster had a synonym that 0.6.0 refuses, such as `№`. The restore of 0.6.0 failed. That of 0.7.0 succeeded on the same nodes, without the language, synonyms and weights.

**Cause.** After a refused `Init`, the command repeats it without the text settings, and leaves them to `BeginRestore`. Nodes of 0.6.0 ignore them there.

**Fix.** The restore checks the settings before it loads a record, and fails with the cause. The steps for a return to 0.6.0 name those synonyms, because the old nodes cannot be changed.

**Test.** `TestRestoreFailsIfNodesOfThePreviousReleaseRefuseItsSynonyms`.
