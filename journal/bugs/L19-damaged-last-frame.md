# L19: a flipped bit in the last synced Raft frame dropped acknowledged writes

**Found by** a model tester of the known issues.

**Symptom.** A node was killed after it had acknowledged 50 puts, and one bit of that frame flipped. It restarted and served
without them, with one replica, and with three of which one lagged and one was down.

**Cause.** Only a later frame proved that a frame had been synced. An invalid last frame counted as a torn write.

**Fix.** After the sync of a frame, and before any acknowledgment, the writer stores the frame's end in a 28-byte sync marker at the
start of the segment, and syncs again. An invalid or missing frame before that offset is `ErrCorrupt`, so the node sets its data
aside, or exits if it has the only copy. A frame after it was never acknowledged, so a power loss still needs no other node.
The marker shares a sector with the magic string, so damage that erases both the marker and a frame is detected too.

**What failed.** The first fix appended an unsynced marker to the frame. A power loss could discard it, and damage to that frame then
looked like a torn write. Syncing it there is not enough: one bad sector holds both, and the next frame overwrites it. Waiting for all
voters after each torn frame would keep an intact majority down after an ordinary power loss.

**Tests.** `TestDamageToTheLastAcknowledgedFrameIsDetectedAfterAPowerLoss` flips, zeroes and cuts at each byte, and fails without the second
sync. `TestTornFrameIsNoDamage` cuts an unacknowledged frame at each byte. `TestEveryDamagedByteOfSyncedDataIsDetected` now skips no byte.

**Cost.** Two syncs per group commit, and segments have version 2. Three runs each, on a busy machine with ext4 on a virtual disk:

| | one sync | two syncs |
|---|---|---|
| commit of a 1,000-byte entry | 0.44-0.58 ms | 0.79-0.91 ms |
| median single put, 3 nodes, HTTP | 3.4-3.7 ms | 3.8-4.6 ms |
| changes/s of 8 writers with batches of 100 | 34,500-37,000 | 27,700-36,400 |
