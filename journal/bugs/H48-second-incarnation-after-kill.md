# H48: a kill during a move causes a second incarnation at a later failover

**Found by** a model tester of the fixes. It confirms the suspect that [T1](T1-intermittent-tests.md) names.

**Symptom.** Two followers were killed as they entered a new incarnation, and restarted. When the leader later stopped, the cluster began a second incarnation.
An import that had started after the move made no progress for 25 s, with 2 of 3 nodes running.

**Cause.** `adoptState` stores the state before `former-addresses`. After a kill between them, `loadFormerAddresses` takes the empty recorded address for another move, and the node stays detached.

**Fix.** Before it stores the state, the node adds the new incarnation's ID and its own address to `former-addresses`. A start that finds
that incarnation in the state finishes the step. Reversing the two writes would let a copy lose its former addresses, and dial the originals.

**Test.** `TestEnteringAnIncarnationIsAtomic` crashes at each file operation, for a node that has moved and one that has not. It failed before the fix.

**Cost.** One more synced write for each incarnation.
