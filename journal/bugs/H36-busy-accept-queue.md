# H36: a node refused new writes while its accept queue was never empty

**Found by** a model tester of the fix of [L2](L2-late-writes.md), which caused it.

**How it showed.** 1,500 HTTP writers shared one 128 MiB node, which has fewer connection slots. From 15 s on, 13,774 writes got `UNAVAILABLE`
because their connection was "unread for 15 s". None of those connections was older than 3.7 s.

**Cause.** The listener took the time since its queue was last empty for the wait of each connection. Refused clients connected again, and kept the queue occupied.

**Fix.** The listener reads the queue's length before each accept. Once that many connections are accepted, the next one arrived after that reading.
A kernel that reports no length keeps the earlier bound.

**Test.** `TestNewConnectionIsAcceptedThoughTheQueueIsNeverEmpty`.

**Cost.** One more system call for each accept from a queue that is not empty.
