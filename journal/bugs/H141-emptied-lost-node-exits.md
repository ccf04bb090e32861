# H141: an emptied lost node exited while another still ran on its old data

**Found by** a model developer, in an intermittent test.

**How it showed.** A survivor at a new address had host names for its lost nodes in `--join`. The first of them to set its data aside exited with
"--join names both a cluster and a copy of it".

**Cause.** `checkSeedsNotInCopy` compared the survivor's `--join` with the other lost node's address as text, and so took that node for an original.

**Fix.** It also resolves the names. The node then waits until the other has set its data aside.

**Test.** `TestEmptyNodeWaitsForALostNodeThatTheSurvivorSeeksByHostName` fails without the fix. `TestLostNodesJoinACopiedSurvivorWhoseJoinChangesToHostNames` showed it once, as a race.

**Cost.** DNS lookups while a joining node sees two incarnations. By reading, the node still exits if such a lookup fails, and loses nothing.
