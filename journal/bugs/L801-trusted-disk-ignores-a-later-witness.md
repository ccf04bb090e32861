# L801: `--trust-disk` lost writes beside a running witness that had joined later

**Found by** the author of the fix of [L693](L693-resume-ignores-a-later-witness.md).

**How it showed.** n1 and n2 were restored from before n4's join, and rebooted with `--trust-disk` while n3 was down. After 3 s they served without the later writes, although n4 was running.

**Cause.** Only `resume` asked the unknown nodes for their stamps. It also knew only those that the discovery's sample had reached.

**Fix.** Both waivers take one path, `Host.requestWaiver`. The review first contacts every unknown node that has called. After a refusal, `--trust-disk` logs the witness, and tries again 3 s later.

**Test.** `TestTrustedDiskWaitsBesideAWitnessThatJoinedLater`.

**Cost.** A waiver takes up to 1 s longer if an unknown address does not answer.

## A witness that is down during the waiver

No system can fix that case. In run A, n1 and n2 lose power, and nothing happens afterwards. In run B, n4 joins, writes are acknowledged, and n1 and n2 are rolled back.
In both, they then reboot while n3 and n4 send nothing, and get `resume --without n3`. Their disks and all messages are equal, and neither disk names n4. The command exists so that they serve in A, so they serve in B.
Without the command or the flag they wait in both runs, which is the default.

Stopping them once n4 starts would not help either. They may have acknowledged new writes by then, so each of the two histories has writes that the other lacks.
The nodes also see the same events as in the documented way to give up the later writes, which is to stop n4 during `resume`. So both sides keep their data, and n4 reports the rollback.

`l801_later_witness_does_not_stop_resumed_nodes.py` shows that case.
