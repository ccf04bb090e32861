# Lost nodes and recovered copies

Commit fb080b87 tried the rule below. It [was undone](#outcome).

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

## Outcome

The rule fixed [W45](bugs/W45-replaced-lost-nodes-keep-serving.md), [L78](bugs/L78-restarted-copy-retires-originals.md) and parts of [L75](bugs/L75-recovered-copy-invites-originals.md) and [L90](bugs/L90-replacement-in-copy-retires-original.md).
For a directory that was not copied, it fixed [W42](bugs/W42-old-lost-nodes-ignore-moved-survivor.md), [W43](bugs/W43-paused-lost-nodes-ignore-late-join.md), [H107](bugs/H107-lost-node-awaits-uninvited-node.md) and [H108](bugs/H108-damaged-lost-node-refuses-late-join.md).
A model tester then found five new bugs, the first two in the documented procedure:

| bug | effect | part of the rule |
|---|---|---|
| [W65](bugs/W65-lost-nodes-serve-after-join-changes.md) | Lost nodes served deleted records after a copied survivor's `--join` changed. | Only the addresses from the time of `recover` count. |
| [W66](bugs/W66-lost-nodes-ignore-leaderless-moved-survivor.md) | Lost nodes acknowledged writes beside a moved survivor without a leader. | There is no contact before the incarnation. |
| [W76](bugs/W76-emptied-original-joins-replacement-in-copy.md) | An emptied original joined a copy. | A directory that was not copied has no original, which is false for a replacement. |
| [L95](bugs/L95-repaired-copy-retires-originals.md) | A repaired drill retired its originals. | Invitations continue after the replacements. |
| [L96](bugs/L96-second-recovery-retires-paused-originals.md) | A second recovery retired the originals of the first. | Addresses replace the IDs of the silent nodes. |

A move by copying and a drill cannot be told apart, so for copied directories the rule only changed which of the two fails. Failing in the documented procedure is worse than the bugs that it fixed.
`cluster/silent-nodes` decides again, and `cluster/recovery-addresses` is ignored. A survivor that was recovered under the rule has no silent nodes, like one that 0.4.0 recovered.

Separate fixes cover [L78](bugs/L78-restarted-copy-retires-originals.md), [L91](bugs/L91-slow-copy-retires-originals.md), [L97](bugs/L97-retired-node-counts-as-survivor.md),
the only voter of [K12](bugs/K12-mixed-files-and-only-voters.md), and the uncommitted metadata of W42.
