# L19: a flipped bit in the last synced Raft frame dropped acknowledged writes

**Found by** a model tester of the known issues.

**Symptom.** A node was killed after it had acknowledged 50 puts, and one bit of that frame flipped. It restarted and served
without them, with one replica, and with three of which one lagged and one was down.

**Cause.** Only a later frame proved that a frame had been synced. An invalid last frame counted as a torn write.

**Fix.** After each sync, and before any acknowledgment, the writer appends a 28-byte sync marker, which the next frame overwrites.
An invalid frame before a marker is `ErrCorrupt`, so the node sets its data aside, or exits if it has the only copy. The marker is
not synced. It survives any crash of the process, and the frame that stores the commit index, two ticks later, is a durable proof.

**What remains.** A power loss within those ticks can discard the marker. If the medium also damages that very frame, the disk
equals one with a torn write. The node logs a warning, and the first peer that has seen the frame's stamp stops it. Two options
would close that, and were rejected by reasoning:

- A second sync before each acknowledgment doubles the disk's part of every commit.
- Waiting for all voters after each torn frame would keep an intact majority down after an ordinary power loss.

**Tests.** `TestDamageToTheLastSyncedFrameIsDetectedAfterAKill` failed before the fix. `TestTornFrameOrSyncMarkerIsNoDamage` cuts
the file at each byte. `TestEveryDamagedByteOfSyncedDataIsDetected` covers the same bytes as before, and skips the marker.

**Cost.** One more write to the page cache per group commit. Segments have version 2, so 0.4.0 refuses the directory.
