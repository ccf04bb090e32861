# T3: the simulation did not detect the reverts of the split data-loss fix

**Found by** a model reviewer of the tests' history.

**Cause.** No seed kept a child without a majority for long enough that the parent truncated its log or removed a member.

**Fix.** `delaySplitOfFollowers` does, and both reverts are listed again. With that operation forced, each failed 11 or 12 of 16 seeds, and the unchanged code none.
With its `--replace-after` of 10 s, `TestUnappliedSplitSurvivesTheRepairOfTheParent` failed its one run with `isMembershipFrozen` reverted, so it stays.

**Other reverts.** Four passed seeds 1 to 300.

| revert | outcome |
|---|---|
| `abandoned-split` | Removed. No leader logs a split that excludes a member, so it is unreachable. The next row contains its patch. |
| `abandoned-split-with-stale-members` | The new operation `changeMembersBeforeSplit` reaches it. |
| `install-after-fence` | The comparison of histories hid it in over 250 seeds with a forced rollback. With that reverted too, 3 of 200 such seeds fail. |
| `sender-term` | Not confirmed: it needed 3,045 seeds earlier. `TestDeposedLeaderDoesNotFenceASnapshotRecipient` fails with it. |

Seeds needed afterwards: `leader-before-term` and `apply-before-term` 1, `commit-hint` 25, `failed-sync` 31, `mixed-files` 57, `uncommitted-snapshot` 111,
`read-ahead-to-commit` 145, `split-lost-to-snapshot` 173, `split-lost-to-removal` 217, `stop-in-membership-entry` 231, `abandoned-split-with-stale-members` 289.
`leaderless-child` needed 204 before the new operations. Afterwards it had no result within the run's 22 minutes.

**Independent check,** by a model tester who did not write the change. The new operations precede the earlier ones, and no assertion is removed. Two rows prove less than their names did:
`abandoned-split` is gone, and `install-after-fence` now has two patches. With only the first of those, the tests of `replication/host` fail at an invariant, so that fix stays covered.
The seed counts were not measured again.
