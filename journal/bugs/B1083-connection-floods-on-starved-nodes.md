# B1083: floods of puts and key reads can take a starved node with 1,024 replicas above its memory limit (open)

**Found by** the model developer who fixed [B1080](B1080-administrative-floods-on-starved-nodes.md), with `TestFloodOfAnyRequestStaysWithinTheMemoryLimit`.

**How it shows.** Three full 128 MiB nodes shared five cores with five busy loops, compilers and other tests. In one run, `Put` peaked at 128.1 MiB and `Get` at 137 MiB.
Beside eight busy loops, a further run stayed at 121 to 125 MiB.

**Cause.** The idle node leaves 17 MiB between its live memory and the runtime's limit. The budgets of connections and of requests allow 14.6 MiB each, and a burst takes both before the governor withholds anything.
With 200 flooding connections, the live memory stays at the runtime's limit, and the starved collector has 10 MiB of margin for the garbage of 1,024 replicas.

**Attempt.** The governor lowered the number of concurrent calls in each class by the memory of the replicas beyond their loan, to a quarter on such a node.
In one run each, two floods of `Get` then peaked at 122 MiB instead of 124 and 125, and `Put` at 125 instead of 121. That is no clear gain, so it was not adopted.
The live memory stayed at 53 to 59 MiB, which suggests that the connections hold most of the growth.

**Not tried.** A budget of connections that shrinks likewise, and reports that allocate less.

**Test.** The long tier's flood test, beside other load. It has no expected-failure script.
