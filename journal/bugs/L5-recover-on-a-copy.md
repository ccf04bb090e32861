# L5: `recover` on a copy of one node destroyed the original cluster

**Found by** a model tester of membership.

**How it showed.** In a recovery drill, the original nodes returned deleted records from the copy, and then set their data aside.

**Cause.** A copy had every ID of its original. Only a local list of former addresses, keyed by node ID, kept it from dialing the
originals. A recovery gives each lost name a new ID at the old address, so the copy dialed it, and its higher metadata version won.

## Fix: incarnations

This design also fixes L6 and the crossed `--join` of H17, and gives the clients of L4 a way to recognize a copy.

- A node that starts at a new address is *detached* until it meets a member that kept its own.
- A detached metadata leader was elected only by nodes at new addresses. Before its first poll it commits a random incarnation ID,
  and clears every recorded address. Each member then records its own. A whole move does the same, since nothing tells it from a copy.
- The incarnation ID takes the place of the cluster ID in the transport's header. The recipient therefore enforces the separation, also one of 0.3.0 or 0.4.0.
- A member that missed the change follows only if the new incarnation descends from its own, and has no other process in its place.
  One that kept its address may be an original. It also refuses if it has a metadata leader, if its own metadata has moved on,
  if a moved node lacks a stamp that it has witnessed, or if a process remains at a moved node's old address.

The former addresses and the probe for a second process remain. They cover a copy before it has a metadata majority, and a cluster that
is not fully upgraded. The list now also covers a recovery's vacant members, and members that only a more recent copy knows.

An ID for each node's move was rejected: it needs a new header, and says nothing to an original that was never copied.

**Tests.** `TestRecoveredCopyNeverDialsTheOriginals`, `TestOriginalThatWasNotCopiedStaysOutOfTheCopy` and
`TestOlderCopyNeverDialsAnOriginalThatJoinedLater` failed before the fix.

**Cost.** Metadata state version 3, and five fields of `Discover`. After a whole move, `status` shows no address for a node that has not
returned, and a running client is refused until all its endpoints answer from the new incarnation.
