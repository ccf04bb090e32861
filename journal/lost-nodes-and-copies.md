# Lost nodes and recovered copies

**Problem.** A node that meets a recovered cluster at a new address is either a lost node, which must stop serving, or an original of a drill, which must keep its data.
The fixes from L59 to W46 judged it by the age of its process, whether the recovery had called its ID, and its retired metadata. Each caused or missed another case.

Outcomes are ranked: never set data aside on doubtful evidence, then never serve two histories silently, then availability.

## Evidence

| evidence | who has it | what it shows |
|---|---|---|
| The survivor lacks a witnessed stamp, or a process remains at its old address. | the other node | It is a copy. Its absence shows nothing. |
| The other node's process is older than the recovery. | the other node | Nothing: a lost node may have been paused, and an original may have restarted. |
| The other node's `--join` names the survivor. | the other node | Nothing: a copy that joins only copies must change nothing. |
| `recover` ran with the node in `--join`, and the node did not answer. | the survivor | The operator gave it up. This is the documented procedure. |
| The survivor's directory is not a copy. | the survivor | There is no original. No earlier fix used this. |

## Rule

A lost node sets its data aside if the survivor's `--join` leads to its cluster, and nothing shows an original.
On a directory that may be a copy, only the part of `--join` from the time of `recover` counts.

| survivor's directory | its `--join` names their cluster | the other nodes | wrong for |
|---|---|---|---|
| any | during `recover` | set their data aside | a drill against stopped originals (L75) |
| not copied | only later | set their data aside | a snapshot that no node can recognize |
| copied, or only used by 0.3.0 | only later | serve, and the survivor keeps warning | a move by copying (W43), or together with the upgrade (W42) |
| any | never | serve | a real recovery (L59) |

In the first three rows, the right and the wrong case have equal disks, flags and messages. The last three rows are outside the documented procedure.
In the last, a directory that is not copied could count as proof. But an unrecognized snapshot that joins only itself would then retire its originals, as in L66.

## Rejected without building

- **Stop serving on doubt, and keep the data.** A drill with a wrong `--join` would stop the original cluster. The guarantees say that the two ignore each other, which two tests require.
- **A flag of `recover` for the intent.** Its default would break either the recovery or the drill of 0.4.0.
- **Only the `--join` during `recover`, for every directory.** Lost nodes would serve where `TestLostNodesJoinAMovedSurvivorWhoseJoinNamesThemOnlyAfterTheRecovery` forbids it.

## Cost

The file `cluster/recovery-addresses` replaces `cluster/silent-nodes`, which is ignored. Two flags of `Discover` replace a list. Two outcomes changed for the worse:

- In the third row, lost nodes that had restarted used to set their data aside, as the originals of L75 did.
  The end of `TestOriginalKeepsItsWritesIfOnlyItsJoinNamesARecoveredCopy` required that. `TestLostNodesAcceptAnInvitationAtAnAliasOfTheirAddress` now does so for a moved directory.
- In the second row, by reasoning, the originals of an unrecognized snapshot used to ignore it until their next restart, and an emptied one refused it. Those with data
  are still safe if its own original has run since. A copy that an earlier build has already confirmed or recovered counts as not copied too.
