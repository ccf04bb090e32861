# U40: one slow disk and a purge kept new nodes without replicas

**Found by** a model tester, who saw no move for 70 s with syncs of 200 ms on one node.

**Cause.** Since [H129](H129-new-leader-balances-onto-hung-disk.md), all balancing waited while any node had not stored a newer state since the last poll. A purge changes the state every second, so a slow disk was in that condition at most polls.

**Fix.** Only a move to such a node waits.

**Test.** `TestOnlyMovesToANodeThatMayBeHungWait`.

**Figures.** The 70 s did not repeat. Three nodes joined three others on four shared cores, while small purges changed the state. Cells are the seconds until the first move, and until the last, from one run each.

| delay of each sync, and interval of the purges | before | after |
|---|---|---|
| 200 ms, 1 s | 8, 14 | 5, 8 |
| 200 ms, 0.3 s | 13, 18 | 5, 8 |
| 200 ms, 0.05 s | 14, 18 | 14, 20 |
| 400 ms, 1 s | 14, 22 | 14, 18 |
| 800 ms, 1 s | 12, 57 | 5, 32 |

In both runs that still took 14 s, the new nodes had asked the slow node to admit them, and tried another after 9 s. That wait may also explain some of the cells before the fix.
