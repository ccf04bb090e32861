# W45: lost nodes keep serving if they return after each has a replacement

**Found by** the model developer of the fix of [W42](bug-W42-old-lost-nodes-ignore-moved-survivor.md), with and without that fix, and shown by its tester.

**How it showed.** n0 was recovered at a new address, with n1 and n2 in its `--join`. Both were replaced at other addresses. The old n1 and n2 then resumed or restarted,
with a `--join` that did not name the survivor. They became ready, and returned 404 for a record that n0 had acknowledged. Without replacements, they set their data aside.
One run showed the same after the lost nodes were decommissioned.

**Cause.** A member sends invitations only while it needs discovery, which ends once it has a leader and every member's address. The lost nodes know no address of the recovered cluster.

**Fix.** The loop that looked for lost nodes of earlier releases now also invites current ones, whether or not they have replacements. It follows [the rule for copied directories](lost-nodes-and-copies.md).

**Test.** `TestLostNodesSetTheirDataAsideAfterTheirReplacement` failed before the fix, for a moved and a copied directory.

**Cost.** Every member of a cluster that was recovered and has moved resolves its `--join` each second, and inspects up to three of its addresses that are no member's. It was not timed.
The remainder of L75 no longer ends with the replacements.
