# R112: searches that read thousands of candidates wait 3 s for memory (open)

**Found by** a model reviewer of the documents.

**What it narrows.** A request waits up to 200 ms, and a scan up to 500 ms. Among 64,000 copies of one embedding, 26 of 48 searches got `OVERLOADED` after more than 2.5 s.

**What it prevents.** [H64](H64-tied-searches-refuse-each-other.md) and [H76](H76-retried-searches-never-queue.md): such searches refused each other until their timeouts.

**Why both cannot hold.** A 128 MiB node has memory for one at a time, and one takes about 0.5 s. With a wait of 500 ms, nearly all would lose their position in the queue, and repeat their work.

**Test.** `r112_tied_searches_wait_for_memory.py`, which is expected to fail. Since the fix of [H204](H204-search-reads-every-copy.md), only an exact search shows it.
