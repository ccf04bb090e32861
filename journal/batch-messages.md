# One message per node and step of a batch

## Problem

After [forwarding](query-forwarding.md), a packet still held one call per search, each with its own frame, header, identity check, context, timer,
channel and two map entries. The frames of one step also left in several packets, because a stream held back at most 32 KiB, or ten queries.
Each packet woke its recipient, and was answered by itself.

## Design

The transport packs any calls, so searches, text, sorted queries, counts and facets share one mechanism, and the collector is unchanged.

| question | decision | alternative |
|---|---|---|
| When is a request encoded? | When its message is sent, so a waiting batch holds no buffer. | Encoding at once would hold up to 256 KiB per peer outside any budget. |
| When does a later step leave? | When no member is runnable, that is, has all its responses and has not yet started its next calls. | The former rule waited for every member, so one slow scan held the others' reads for a whole turn. |
| How do the calls run? | In order, on one worker per millisecond of expected work. A worker's calls share a context until one is canceled. | A goroutine, context and timer for each call. |
| What about a slow call? | After 4 ms without a finished call, the finished ones are answered and the waiting ones get workers. | A fixed delay would split each batch on a full node, whose scans take 10 ms together. |
| Which barriers may a call use? | Those sent after its message arrived. The scans of a batch start them, so the reads rarely wait. | |
| What if a forwarded query misses the turn? | The coordinator declines it, at most twice. That costs 2 packets. | It used to start a batch of its own, with 76. |
| What about release 0.5.0? | Nothing is batched until the upgrade is finalized. Its delayed frames are served as single calls. | Keeping both forms, for the minutes of an upgrade. |
