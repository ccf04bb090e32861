# K13: lost nodes that return alone acknowledge writes that are discarded

**Found by** a model tester of the documents, which state it. A model tester of the operator's tools also met it.

**How it showed.** After `recover n1 n2` at n0, n0 stops, and n1 and n2 start on their disks. They acknowledge a write.
When n0 returns, they set their data aside, and the record is absent. It remains in their `retired-*` directories.

**Cause.** `recover` runs without the lost nodes, so nothing on their disks records it.

**No fix is possible.** n1 and n2 have the same disks, and receive the same messages, as in a run in which all three nodes stopped, nobody ran
`recover`, and n0 stays down. The fault model requires them to accept writes in that run. Keeping their history at n0's return would discard the writes that n0 has acknowledged instead.

K13 also says that `recover` refuses survivors that missed a split. That part has [its own entry](K13-recover-after-a-missed-split.md).

**Fix by [declared identity](../declared-identity.md).** Lost nodes stop at any contact with a successor, whichever side calls, and after any reboot. Their data is never discarded. A majority that has had neither a reboot nor a contact must serve, which the fault model states.

**Test.** `TestRebootedLostMajorityServesNothingWithoutAnyContact`, and `TestLostNodesStopOnMeetingASuccessor`.
