# B65: concurrent deeply nested payloads exceed the memory limit (open)

**Found by** a model tester of the fix of R54. It predates that fix.

**How it showed.** 200 clients sent batches of 20 KB with a payload that was nested 10,001 deep. An empty 128 MiB node on four cores peaked at 149 to 208 MiB (MEM-1),
and at 123 to 258 MiB before that fix. Flat payloads of the same length gave 73 MiB, and 48 clients gave 102 MiB. An empty 512 MiB node peaked at 274 MiB under 600 clients.

**Cause.** `readValueBytes` calls the tokenizer's `ReadValue`, which recurses once for each level. The goroutine's stack is in no budget, and the limit of 64 levels is checked afterwards.
The heap profile showed up to 80 MiB of stacks under that load, and 4 MiB after it.

**Test.** `b65_nested_payloads_exceed_memory_limit.py`, which is expected to fail.
