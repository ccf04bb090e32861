# H443: the procedure for a fenced replica left the shards unavailable

**Found by** a model tester.

**How it showed.** A node that was returned to its retired directory waited for the fenced node, which the procedure had just stopped.

**Cause.** Setting data aside deleted its local stamp, so the return counted as a reboot.

**Fix.** The stamp stays until the node has joined under its next ID. It still matches only a log that has every synced write. The procedure names `resume` for a node that has rebooted meanwhile.

**Test.** `TestRetiredDirectoryReturnsWithItsLocalStamp`. The tester's script also passed before the manual named `resume`, and so without that command.
