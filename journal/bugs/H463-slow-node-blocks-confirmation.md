# H463: after a power loss, one slow node kept its peers from serving

**Status:** fixed. **Found by** a model tester.

**Symptom.** All three nodes rebooted, and calls to one took 600 ms. The cluster served nothing for as long as that lasted. On 30 machines, two healthy nodes waited 38 s for a slow one.

**Cause.** A witness counts only after a poll has shown that it has no newer metadata. That poll had the fixed timeout of `status`, 500 ms. A newer state was left to discovery, with a timeout of 1 s.

**Fix.** Each witness is polled by itself, with the 10 s of the confirmation's other calls, and a newer state is fetched within the same time. The polls run beside the rounds of the confirmation,
so a silent witness delays no confirmation by a majority. A round counts only the results that preceded it. The script's cluster serves about 3 s after the reboot.

Concurrent polls could have passed an earlier state to the replicas after a later one, so `applyTargets` now reads the state under a mutex.

**Two further faults.** A node that waited for a slow witness advised `resume`, which gives up a protection for no reason. And a node confirmed all its replicas in one round, so a witness whose disk hung delayed the groups of other witnesses by up to 10 s.

Each replica now has its own attempt. A round only fixes the witnesses that count, and shares the calls.

The advice needs evidence that the witness is absent, which the attempts to open its Raft stream give: no connection, or a refusal of its identity. A connection ends the first at once, and not after its timeout of 2 s.
A node that is starting, slow or paused accepts the connection. `status` also omits each node that has a report, or that another waiting node finds running.
After a reboot, a node that binds a wildcard address used to close each connection until it had opened its storage, as a proxy without a backend does. It now replies that it is starting.

| rejected option | reason |
|---|---|
| Omit only the witnesses that have passed a handshake | A node that replays its log after a power loss has passed none. |
| Let the starting node leave its connections unanswered | Its peers' calls would wait 2 s instead of failing at once. |
| Refuse `resume` for a running node | An operator may know that its disk will never answer. |

An emptied node has a new ID, so the advice names it although a process runs under its name. That is [H445](H445-reboot-beside-emptied-node.md). `status` still lists a node that needs over 500 ms as down.

**Measurements.** In 32 seeds of the simulation's profile `power-loss`, one machine returned late, and was then paused or had hung syncs. If that lasted, for up to 25 s, every shard took a write and a strong query at most 0.6 s after its end.
If it came in bursts of up to 4.8 s, they did within 5.1 s, while the bursts continued.

**Tests.** `TestSlowWitnessIsCounted` in `control/cluster`, and `TestUnansweredPollDelaysNoOtherWitness` in `host`.
`TestHungWitnessDelaysOnlyTheReplicasThatNeedIt` in `host`, `TestOnlyANodeWithoutAProcessIsAbsent` in `transport`, `TestPowerLossAdvisesResumeOnlyWhileANodeHasNoProcess` in `test/operations`, and that profile cover the two further faults.
