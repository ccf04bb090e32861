# H446: a healthy majority stops when it meets a recovered copy of its third node

**Status:** open, and no fix exists that keeps lost nodes from serving after a recovery. **Found by** a model tester.

**Symptom.** A copy of n1 is started with `--moved-from`, and recovered by mistake. It reaches n2 and n3, and is stopped. They serve nothing until the original n1 starts, or until `resume --without n1`.

**Cause.** A node that meets a successor needs the successor's survivors to confirm it.

## No rule has both

- **A.** After `recover`, the survivor takes writes without the lost nodes.
- **B.** Lost nodes that have met the survivor never answer without the writes that it has acknowledged.
- **C.** n2 and n3 serve again once a recovered copy has stopped, although the original n1 is down.

| step | execution 1 | execution 2 |
|---|---|---|
| 1 | All three are down. n1's directory is copied to another machine, and the original stays off. | All three are down. n1's directory is moved to another machine. |
| 2 | The directory is started with `--moved-from`, and `recover n2 n3` runs. | The same. |
| 3 | n2 and n3 start, and meet it. | The same. |
| 4 | It is killed. | It is killed, and starts again behind a partition. By A, it acknowledges a write w. |

The executions differ only in a disk that is switched off, and in a process that n2 and n3 cannot reach. By C, they answer a read in execution 1, so they do in execution 2, without w. That contradicts B.
Whether the recovery was a mistake is known only to the operator, who says so with `resume`.

## What the proof rules out

| idea | why it fails |
|---|---|
| Continue once the successor's address refuses connections | It does in step 4 of both, and the survivor can start at any time. |
| Continue if the successor has taken no write | w follows the last contact. |
| Continue if n2 has seen a later stamp of n1 than the successor's log has | A real recovery may start from a snapshot of n1's volume. That gives the same stamps. |
| The lost nodes are a majority, so they stop the successor instead | Its acknowledged writes would be lost, against A. |

## The part that can be told apart

If the original n1 answers after the contact, the recovery has run on a copy, and the three continue by themselves. That rule exists, and a node keeps its verdict until it reboots.

**Test.** `h446_recovered_copy_stops_originals.py` is execution 1, and is expected to fail. In `TestLostNodesAwaitASurvivorThatIsNoMember`, the lost nodes of a real recovery keep waiting while the survivor is down.
