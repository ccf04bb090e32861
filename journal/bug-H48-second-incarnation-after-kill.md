# H48: a kill during a move causes a second incarnation at a later failover (open)

**Found by** a model tester of the fixes. It confirms the suspect that [T1](bug-T1-intermittent-tests.md) names.

**Symptom.** Two followers were killed as they entered a new incarnation, and restarted. When the leader later stopped, the cluster began a second incarnation.
An import that had started after the move made no progress for 25 s, with 2 of 3 nodes running.

**Cause.** `adoptState` stores the state before `former-addresses`. After a kill between them, `loadFormerAddresses` takes the empty recorded address for another move, and the node stays detached.

**Fix.** None. The former addresses could name their incarnation, and be ignored in a later one.

**Test.** `test/knownbugs/scripts/h48_second_incarnation_after_kill.py`, as an expected failure.

**Cost.** None, since nothing was changed.
