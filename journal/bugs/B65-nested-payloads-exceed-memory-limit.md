# B65: concurrent deeply nested payloads exceed the memory limit

**Found by** a model tester of the fix of R54. It predates that fix.

**How it showed.** 200 clients sent batches of 20 KB with a payload that was nested 10,001 deep. An empty 128 MiB node on four cores peaked at 149 to 208 MiB (MEM-1),
and at 123 to 258 MiB before that fix. Flat payloads of the same length gave 73 MiB, and 48 clients gave 102 MiB. An empty 512 MiB node peaked at 274 MiB under 600 clients.

**Cause.** `readValueBytes` called the tokenizer's `ReadValue`, which recurses once for each level. The goroutine's stack is in no budget, and the limit of 64 levels was checked afterwards.
The heap profile showed up to 80 MiB of stacks under that load, and 4 MiB after it.

**Fix.** `readShallowValue` measures the depth of a container's text before the tokenizer gets it, and interrupts the tokenizer above 64 levels.
The value is then skipped token by token, which does not recurse and is charged. That is the only call of `ReadValue` in a node, so it covers the payloads
and embeddings of every body. Filters were already bounded by their 16 alternatives, and a gRPC payload's depth is checked before its syntax.

**Test.** `TestDeepValueDoesNotGrowGoroutineStack` fails without the fix, with 1 MiB of stack. `TestDepthLimitIgnoresStringsAndOtherValues` covers valid payloads at the limit.
The first case peaked at 86 MiB, and at 171 MiB without the fix (one run each, on seven cores of a busy machine).

**Cost.** An embedding's text gets one more pass. Over HTTP the error says "65 or more" instead of the exact depth.
