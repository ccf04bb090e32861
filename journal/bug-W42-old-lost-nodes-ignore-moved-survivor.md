# W42: lost nodes of an earlier release keep serving after `recover` at a new address

**Found by** a model tester of the fix of [W38](bug-W38-paused-lost-nodes-ignore-survivor.md). It is open. A cluster of only 0.4.0 does not have it.

**How it showed.** n0 was upgraded, moved and recovered. n1 and n2 returned on 0.3.0 or 0.4.0, and served a record whose delete n0 had acknowledged, although
each `--join` named all three. They set their data aside if they had been upgraded first. So did those of 0.4.0 if n0 had kept its address.

**Cause.** A recovery counts the lost nodes as upgraded, so the moved survivor begins an [incarnation](bug-L5-recover-on-a-copy.md#fix-incarnations).
It refuses the calls of the former one, and an earlier release neither follows an invitation nor reads metadata with incarnations.

**Attempt.** A lost node of 0.4.0 kept its entry version until its replacement, which delayed the incarnation. The lost nodes then set their data aside.
But so did healthy originals of 0.4.0 whose `--join` named a recovered copy, as in [L66](bug-L66-recovered-copy-retires-original.md): an acknowledged record was absent in 2 of 2 runs,
and in 0 of 2 without the change. An earlier release cannot tell a copy from a survivor, so the change was dropped.

**Not tried.** The survivor could send each [silent node](bug-W38-paused-lost-nodes-ignore-survivor.md) metadata in an earlier format that lists it as lost.
No group would have committed that metadata, and its recipient would check no stamp.

**Test.** `w42_old_lost_nodes_ignore_moved_survivor.py` is expected to fail.
