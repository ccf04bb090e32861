# H42: with a paused node, purge requests blocked other metadata updates

**Found by** a model tester of the fix of L44.

**How it showed.** One of three nodes was paused, and another got 32 purge requests at once. They finished at two a second, up to 12 timed out, and an `expiry clear` behind them waited 8.6 to 10 s.

**Cause.** An update held its node's update token while it waited 500 ms for a silent node to store the result. Since the fix of L44, each purge is such an update.

**Fix.** The token is released after the commit, so these waits overlap.

**Test.** `TestUpdatesWaitForASilentNodeConcurrently`.

**Cost.** A node may publish several states at once.
