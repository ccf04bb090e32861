# R110: concurrent `status` requests get `OVERLOADED` while a node is paused (open)

**Found by** a model fixer, as the cost of a fix.

**What it narrows.** `status` works in an incident, and a request waits up to 200 ms for memory. With 128 shards on 128 MiB nodes, 22 of 150 requests were refused after their wait of 2 s.

**What it prevents.** [R62](R62-concurrent-status-memory.md): such requests took a node above its memory limit.

**Why both cannot hold.** Each request holds its own reports while it waits for the silent node, so only a limited number fit.
That follows from the design, and is not a proof: requests could share one collection, which was not tried.

**Test.** `r110_concurrent_status_is_refused.py`, which is expected to fail.
