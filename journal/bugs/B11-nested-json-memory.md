# B11: the keys of skipped JSON objects were in no budget

**Found by** a model tester of stress.

**How it showed.** Invalid operations with 2,000 nested objects and long keys took a 512 MiB node above 1 GiB (to 456 MiB on four cores).

**Cause.** The decoder skips the rest of an invalid operation. The tokenizer keeps the current key of every open object, and only its unread buffer was charged.

**Fix.** While it skips, the decoder adds the open containers and their keys to that buffer's size. They are charged, count toward its limit of 1 MiB,
and keep the decoder out of the pool. The case now peaks at 120 MiB on four cores.

**Test.** `TestSkippedNestingIsChargedAndLimited`.

**Cost.** An invalid operation with over 1 MiB of open keys fails its whole batch with HTTP 413, as a value of that size already did.
