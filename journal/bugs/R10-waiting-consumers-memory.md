# R10: waiting feed consumers filled request memory

**Found by** a model tester of clients.

**How it showed.** 64 consumers waited at a 512 MiB node while another node was paused for 4 s. Hundreds of their calls, and some queries of another client, got `OVERLOADED`.

**Cause.** Every pass reserved 2 MiB for a page, also without any change, and held it while a replica was slow.

**Fix.** A pass first asks for each shard's last sequence, and reserves a page only if one differs from the cursor. Pages take at most half of the request memory, and wait for their turn.

**Tests.** `TestConsumersWithoutChangesHoldNoPageMemory` and `TestPagesLeaveHalfOfTheRequestMemory`.

**Cost.** A shard with changes takes two calls and two read barriers for each page, instead of one.
