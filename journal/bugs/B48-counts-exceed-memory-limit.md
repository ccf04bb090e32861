# B48: concurrent counts take a full node with many shards above its memory limit

**Found by** a model tester of the fix of [B23](B23-index-query-goroutines.md).

**How it showed.** A nearly full 128 MiB node with 128 shards received 20,000 concurrent gRPC counts on 200 connections, while a peer was paused.
It peaked at 125 to 135 MiB, above the limit in 2 of 6 runs on a busy machine. One run without the pause peaked at 125 MiB.
With 48 shards, 1 of 3 runs reached 129 MiB.

**Cause.** Not established. The peak rises with the calls that are refused: 1,000 concurrent counts on 48 shards peaked at 97 MiB.
A sample at 116 MiB had 46 MB of heap in use, and 12 MB of stacks for 1,767 goroutines. No item dominated the heap profile.

**Attempt (undone).** `ThrottleInput` checks memory once per 256 KiB of input, which is over a thousand small calls. Two changes were tried:
each new call counts as 4 KiB of input, and a reader that has waited in the `startQueue` also waits for a collection that began meanwhile.
Two to four runs of the script shared seven cores of a busy machine, so the response counts are rough. They include refusals.

| Change | Peak of each run, MiB | Responses during the pause |
|---|---|---|
| None | 128.2, 132.1, 128.7, 124.3, 122.1, 129.8 | 58,000 to 263,000 |
| 4 KiB per call | 111.4, 113.7, 113.5 | 57,000 to 84,000 |
| Second wait | 136.1, 122.2, 122.8 | 120,000 to 151,000 |
| Both | 117.0, 114.1, 118.1, and a run in which a connection got no response for 60 s | 32,000 to 67,000 |

Counting calls lowers the peak by about 15 MiB, which points to the garbage of refused calls, but it about halves the responses. The stall was not diagnosed.
Probably a runtime that stays above its limit then collects every 64 calls while all gRPC input waits. Ordinary load on a full node was not measured.
Left to try: count calls, but skip the next collections after one that freed little.
