# H535: a full `--run-dir` put nodes into a restart loop

**Found by** a model tester, from a review of 0.6.0.

**How it showed.** Another program had filled `/dev/shm`. Every node failed at its first local stamp, and restarted about once a second.

**Cause.** A failed write of the stamp stopped Raft, although an absent stamp is safe.

**Fix.** A failed write removes the stamp, and the next sync tries again. The node fails only if it can do neither. `status` warns that a restart would count as a reboot.
Refusing to start was rejected, because a node that sets its data aside needs a new stamp, and could not have repaired itself.

**Test.** `TestFailedWritesStopNoNodeAndLeaveNoOutdatedStamp`. The tester's script ran with 0.6.0 in place of 0.5.0.

**Cost.** While the directory is full, each sync of the Raft log also creates and removes a file.
