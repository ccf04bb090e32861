# L75: the invitation of a recovered copy made its originals set their data aside

**Found by** the model developer of the fix of [L74](L74-lost-leader-ignores-invitation.md), which brought it back, and shown by a model tester of that fix. 0.4.0 has it too.

**How it showed.** n0 was stopped and copied, and stayed down. The copy was recovered, and then restarted with n1 and n2 in its `--join`.
They had served all along, but set their data aside. A record that they had acknowledged after the copy was absent.

**Cause.** They took the invitation for that of a survivor that had moved.

**Fix, in part.** Lost nodes are down during a recovery, so their processes start after it. A process that has had a Raft stream from the survivor's ID
is older. It ignores the invitation, and logs a warning.

**Test.** `TestOriginalsThatRanThroughTheRecoveryOfACopyIgnoreItsInvitation` failed before the fix. The scripts of L4, L5, L6 and H17 still pass.

**Cost.** A lost node that was only cut off or paused, and whose `--join` omits a moved survivor, sets its data aside only after a restart. [W38](W38-paused-lost-nodes-ignore-survivor.md) exempts those that the recovery called.

**Remainder in 0.5.0.** `l75_recovered_copy_retires_originals.py` restarts n1 and n2 after the copy. If they were down during the recovery, all disks, flags
and messages equal those of L74, so one of the two must fail. L74 follows the documented recovery, whereas the documents tell operators to keep the cluster
out of a copy's `--join`. Here the data also stays in `retired-*`. Originals that restarted before the recovery could be recognized by its time, which the metadata does not record.
Originals whose own `--join` names the copy act as in [L66](L66-recovered-copy-retires-original.md).

**Attempt in commit fb080b87.** A survivor on a copied directory invited only at the addresses that its `--join` had during `recover`. That protected restarted originals,
but lost nodes kept serving once that `--join` changed ([W65](W65-lost-nodes-serve-after-join-changes.md)). [That rule](../lost-nodes-and-copies.md) caused five new bugs, and was undone.

**Fix by [declared identity](../declared-identity.md).** No message from another incarnation sets data aside. The originals wait until their own voter, or `resume`, confirms them. A drill uses `fork`, which they ignore.

**Test.** `TestOriginalsKeepTheirWritesOnMeetingARecoveredCopy`.
