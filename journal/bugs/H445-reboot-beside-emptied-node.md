# H445: a reboot beside an emptied node stops every shard

**Status:** open, and no fix exists that keeps rolled-back disks from answering. **Found by** a model tester.

**Symptom.** n3 loses its disk, and n2 reboots before the empty n3 has joined. All three run, and n1 and n2 are intact. No shard serves until `resume --without n3`.

**Cause.** n2 needs every other voter, and the former n3 can never answer.

## No rule has both

A rule may use any state on the disks, any state in the memory of the running processes, and any messages. It should have these properties:

- **A.** Two connected nodes that have not rebooted take writes, whatever the third does.
- **B.** A replica on a rolled-back disk never takes part in an answer that lacks an acknowledged write.
- **C.** If n1 keeps running, n2 reboots with an intact disk, and n3 returns empty, then n1 and n2 serve.

Take any state in which all three are connected, and let D be n2's disk at that moment.

| step | execution 1 | execution 2 |
|---|---|---|
| 1 | n2 and n3 lose power. | n1 is cut off from both. By A, n2 and n3 acknowledge a write w. Both then lose power, and n2's volume is rolled back to D. |
| 2 | n3 loses its disk. | The same. |
| 3 | After the same time, n2 starts on D and n3 on an empty directory. All are connected. | The same. |

n1 receives the same messages at the same times in both, since a power loss closes no connection. n2 has the same disk and a new boot ID, and n3 has nothing. The executions are identical from step 3 on.
By C, a read succeeds in execution 1, so it does in execution 2, without w. That contradicts B.

The wait has a value in execution 2. An empty directory does not prove that the data is gone: a volume that has failed to mount looks the same, and then w is on it. The newer state of n2's volume may exist too.

## What the proof rules out

| idea | why it fails |
|---|---|
| Waive a witness once an empty node answers at its address | That happens in both executions. |
| Let n1 vouch for n2 if n1 was the leader throughout | n2 and n3 elect a new one in step 1 without its knowledge. |
| n2 tells n1 its last stamp when it shuts down | Step 1 of execution 2 then begins with a restart of n2's process, which by A must serve with n3 alone. |
| While n3 is silent, n2 promises n1 to tell it before it talks to n3 again | That is safe, and would end the wait for a node that was down earlier. It breaks A: if n1 fails and n3 returns, the two running nodes are blocked. |
| A lease, or a comparison of the downtime with an election timeout | A reboot outlasts an election. |

Only state that a rollback spares and a reboot keeps could tell the executions apart, such as a hardware counter, or a further node that witnesses each write. `--trust-disk` gives up B for operators whose volumes are never rolled back.

## The part that can be told apart

Execution 2 needs the former n3 to run after n1 has last heard from n2. If the empty n3 is up before n2 goes down, it joins at once, and n2 awaits only the new ID once the groups have replaced the former one.
With five replicas, the three others confirm n2, also [during a copy](R449-five-replicas-wait-after-reboot.md).

**Test.** `h445_reboot_beside_emptied_node.py` is execution 1, and is expected to fail. `TestRebootBesideAnEmptiedNodeHidesNoRollback` is execution 2, and fails under any rule that ends the wait.
