# B1080: floods of administrative calls took a starved node with 1,024 replicas above its memory limit

**Found by** `TestFloodOfAnyRequestStaysWithinTheMemoryLimit`, on a very busy machine.

**How it showed.** Floods of `Verify`, `SetText`, `SetExpiry` and `ClearExpiry` took a full 128 MiB node to between 128 and 135 MiB. Under `AddIndex`, connections had no response for a minute.

**Causes.** The idle node had 38 MiB of live memory, and its Go runtime a limit of 57 MiB. Two things took the difference:

1. Each commit called `recentMarkers.addMarkers`, in which a tuple assignment put a copy of a 64 KiB filter in the stack frame. So each of the 64 appliers grew its stack to 128 KiB.
   Stacks rose by up to 12 MiB whenever many shards applied an entry, as they do for `verify` and for bulk writes. No heap profile shows stacks. Samples of the runtime's statistics did, and a list of the binary's frame sizes named the function.
2. Administrative calls could take the whole request memory. A profile had 748 of them, which waited for up to 10 s to run one at a time.
   The governor can withhold only memory that is free, so it came too late.

The runtime then stayed above its capacity, where the input throttle forces a collection for every 64 calls. Each took about a second on the starved processors, which explains the silent connections.

The wrong guess was that each call held a copy of the metadata or of the reports. Updates clone the state one at a time, and the profiles had no such copies.

**Fix.** The filter is copied in place. Each server admits as many administrative calls as an eighth of the request memory covers, which is 117 at 128 MiB, and refuses the others before it reads them.
That covers every method that changes the cluster, the start and cancellation of jobs, and `Verify`. Such a flood therefore also leaves memory to the status and the health checks.

Three nodes and the client shared five cores of a busy AMD EPYC VM with ten busy loops. Before the fix, `Verify` peaked at 128 and 121 MiB in two runs, of which one left connections without a response. `AddIndex` reached 124 MiB.
After it, `Verify`, `AddIndex`, `SetText`, `SetExpiry` and `ClearExpiry` passed in one run, with 112 to 114 MiB. The runs before the fix had a heap profiler, and the two changes were measured only together.
The first alone explains that the stacks took up to 3 MiB instead of 13 while the nodes were filled.

**Tests.** `TestAddMarkersKeepsFiltersOffTheStack` and `TestWaitingAdministrativeCallsHoldAnEighthOfTheRequestMemory`.

**Cost.** A burst of more administrative calls than that gets `OVERLOADED`, which the clients retry.

**Limit.** The throttle is unchanged, so a node whose live memory exceeds the runtime's capacity for another reason still reads its input very slowly.
Floods of puts and key reads [can still exceed the limit](B1083-connection-floods-on-starved-nodes.md).
