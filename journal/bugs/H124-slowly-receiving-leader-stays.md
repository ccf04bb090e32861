# H124: a leader that receives slowly keeps its leadership

**Found by** a model tester of the fix of [K35](K35-large-entry-on-a-slow-link.md).

**How it showed.** The leader of the only shard received at 2 Mbit/s. A batch of 3 MB through another node took 23 to 26 s. Before that fix
the leadership moved, and it took 2 to 5 s. In one run with `tc`, no such batch succeeded in 50 s, against 41. One with 12 shards showed no difference.

**Cause.** From reading the code: the responses to call 0 in `serveCalls` reset `silentCount` in `peer.checkCalls`, so `handOverIfUnreachable`
does not run. Unlike progress on the Raft stream, they count from the first slow frame.

**Fix.** The fix of K35 was undone, so no code or test of it remains.
