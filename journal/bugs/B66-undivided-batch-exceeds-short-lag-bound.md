# B66: one batch of short embeddings exceeds a short lag bound

**Found by** a model tester of finished fixes.

**How it showed.** One idle node on two shared cores, with 12 dimensions and `--lag-bound 100ms`, took one batch of 1,000 embeddings at a time.
A strong count covered a batch a median of 192 to 352 ms after its acknowledgment, and 201 ms with a4f33246. With batches of 50, the median was 18 ms.
The machine was busy, but the node itself used about 190 ms of CPU time in that interval.

**Cause.** The fix of [B41](B41-one-batch-exceeds-short-lag-bound.md) limits the bytes of a command's embeddings.
An insert has a minimum cost at any dimension, as `ComputeGraphWork` reflects, but 1,000 short embeddings stay in one command.

**Outcome.** That fix was undone, so this is a case of B41, and has its script.

**Final fix.** The final fix of B41 divides by work instead of bytes, and so covers this.
