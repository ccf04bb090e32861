# W45: lost nodes keep serving if they return after each has a replacement

**Found by** the model developer of the fix of [W42](W42-old-lost-nodes-ignore-moved-survivor.md), with and without that fix, and shown by its tester. It is open.

**How it showed.** n0 was recovered at a new address, with n1 and n2 in its `--join`. Both were replaced at other addresses. The old n1 and n2 then resumed or restarted,
with a `--join` that did not name the survivor. They became ready, and returned 404 for a record that n0 had acknowledged. Without replacements, they set their data aside.
One run showed the same after the lost nodes were decommissioned.

**Cause.** A member sends invitations only while it needs discovery, which ends once it has a leader and every member's address. The lost nodes know no address of the recovered cluster.

**Why it stays.** The survivor would have to keep inviting the silent nodes at the addresses of its `--join`, which also extends the time in which a recovered copy
can retire its originals, as in [L75](L75-recovered-copy-invites-originals.md). The first step of the documented recovery, which disables the lost nodes, prevents it.

**Attempt in commit fb080b87.** Survivors kept inviting lost nodes after their replacement, which fixed this case. A repaired drill then retired its stopped originals ([L95](L95-repaired-copy-retires-originals.md)).
For a survivor that was moved by copying, the two have equal disks, flags and messages. [That rule](../lost-nodes-and-copies.md) caused five new bugs, and was undone.

**Fix by [declared identity](../declared-identity.md).** Lost nodes stop at any contact with a successor, whichever side calls, and after any reboot.

**Test.** `TestLostNodesStopOnMeetingASuccessor`.
