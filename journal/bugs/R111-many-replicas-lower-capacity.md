# R111: a node with many replicas has less than the documented capacity (open)

**Found by** a model reviewer of the documents.

**What it narrows.** A node holds 1,510,000 records at 512 MiB and 64 dimensions. A node reported 1,492,934 with 512 replicas, and 1,515,902 with 256.

**What it prevents.** [B33](B33-many-replicas-on-a-full-node.md): a full node exceeded its memory limit.

**Why both cannot hold.** Replicas and records share one limit. Both would fit only if a replica needed less memory, which was not tried.

**Test.** `r111_many_replicas_lower_capacity.py`, which is expected to fail.
