# H463: after a power loss, one slow node kept its peers from serving

**Status:** fixed. **Found by** a model tester.

**Symptom.** All three nodes rebooted, and calls to one took 600 ms. The cluster served nothing for as long as that lasted. On 30 machines, two healthy nodes waited 38 s for a slow one.

**Cause.** A witness counts only after a poll has shown that it has no newer metadata. That poll had the fixed timeout of `status`, 500 ms. A newer state was left to discovery, with a timeout of 1 s.

**Fix.** Each witness is polled by itself, with the 10 s of the confirmation's other calls, and a newer state is fetched within the same time. The polls run beside the rounds of the confirmation,
so a silent witness delays no confirmation by a majority. A result still counts only between two rounds. The script's cluster serves about 3 s after the reboot.

Concurrent polls could have passed an earlier state to the replicas after a later one, so `applyTargets` now reads the state under a mutex.

**Not changed.** While a node waits for a witness, its message names `resume`, even if that witness has answered a handshake. `status` still lists a node that needs over 500 ms as down.

**Tests.** `TestSlowWitnessIsCounted` in `control/cluster`, and `TestUnansweredPollDelaysNoOtherWitness` in `host`.
