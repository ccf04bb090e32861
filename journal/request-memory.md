# Request memory at the HTTP and gRPC servers

## Problem

A 512 MiB node has 32 MiB for requests and responses in progress, and a valid request may have 16 MiB.
Neither grpc-go nor net/http bounds this memory. An earlier experiment with default grpc-go grew by
476 MiB under 5,000 blocked calls of 41 KB, and small flow-control windows changed little. Decoding
multiplies the size: an empty operation is 2 bytes on the wire and over 100 on the heap.

Figures are from a shared 32-core AMD EPYC VM (load average 4 to 20), over loopback, against a fake service.
The server is its own process with `GOMAXPROCS=2` and `GOMEMLIMIT=64MiB`, so RSS growth includes garbage.
Clients are closed-loop, and wait 100 ms after a refusal.

```sh
GOMAXPROCS=5 go test ./internal/coordinator/inflight -run '^$' -bench 'Overload|SmallWrite' -benchtime 1x -count 3
```

## Design

1. **Decode while reading.** A 16 MiB body plus its decoded form would fill the budget. JSON is tokenized
   from the socket. A protocol buffer is read in chunks of 256 KiB; the complete top-level fields of each are
   measured without allocating, charged, and merged into the request.
2. **Reserve the declared length once 16 KiB have arrived.** Reserving earlier lets a header hold megabytes.
   Reserving only incrementally lets several large requests each get part of what they need.
3. **Ceilings instead of a queue.** A request is admitted while total use stays under 22/32 of the budget
   if it needs more than 256 KiB, else 24/32 for a write, 30/32 for a read and 32/32 for the rest. It polls for
   200 ms. The budget's FIFO wait would put reads behind a large write.
4. **Hold the reservation until the response is sent.** grpc-go queues a response after its handler
   returns, so the response is its own buffer pool and learns when the buffer is released.
5. **Time out slow transfers, sooner under pressure,** and limit connections, evicting the longest idle.

Rejected after reading grpc-go's source, without measurement: a unary interceptor or a codec (both run after the
whole message is buffered), and `InTapHandle` (it does not know the length). The server instead calls
`ReadMessageHeader`, `Read` and `WriteStatus` on the transport stream through an interface. These are not a
promised API, so an upgrade that changes them fails every test of `internal/frontend/grpcapi`. This is also what makes
an oversized message `INVALID_ARGUMENT`; grpc-go's own `RESOURCE_EXHAUSTED` would invite a retry.

## Steps, including wrong guesses

The "before" and intermediate figures are single runs, except in the third row.

| wrong guess | change | load | before | after |
|---|---|---|---|---|
| Refusing in the handler is early enough. The connection's reader buffered thousands of calls before any handler ran. | The reader yields after each full read. | gRPC, 5,000 x 30 KiB | +133 MiB, slowest read 1.7 s, 795 writes/s | +45 MiB, 60 ms, 2,549 writes/s |
| An evicted connection is gone at once. About 1,000 read buffers were live at a limit of 512. | At most 32 evictions pending; 16 KiB write buffers. | gRPC, 3,000 connections | +93 MiB | +55 MiB |
| The declared length estimates the cost. Requests were refused after most of their text was decoded. | Include the tokenizer's buffer, and test the estimate before reading. | HTTP, 3,000 x 64 KiB | slowest read 5 s, 146-246 writes/s | 0.2 s, 1,020-1,031 writes/s |
| The limit on pending evictions suits HTTP too. net/http can take 500 ms to report a close. | HTTP frees the slot at eviction; at the limit only writers get `Connection: close`. | HTTP, 3,000 stalled senders | slowest read 4.9 s | 0.1 s |
| Stream workers save much CPU. | `NumStreamWorkers`, kept. | one small put, two runs | 52-55 µs | 49-50 µs |

grpc-go drops, without releasing it, a response whose stream was reset just before it was queued. A send timeout
would then close a healthy connection. So the handler sends the response itself, and releases the reservation if the
call is canceled by then.

## Result

Three runs of 5 s each. A write takes 100 ms in the service. A probe reads over both protocols every 20 ms, on
connections opened before the load.

| load | RSS growth, MiB | slowest read, ms | failed reads | writes/s |
|---|---|---|---|---|
| gRPC, 5,000 calls of 30 KiB on 50 connections | 42-43 | 39-141 | 0 | 2,521-2,532 |
| gRPC, 3,000 connections, 30 KiB each | 55-74 | 218-1,134 | 0-1.8% | 1,302-2,458 |
| gRPC, 32 clients, 16 MiB each | 41-43 | 5-104 | 0 | 5.4-6.6 |
| gRPC, 1,000 unread responses of 1 MiB | 36-38 | 26-38 | 0 | |
| HTTP, 3,000 connections, 64 KiB each | 52-54 | 137-219 | 0 | 1,020-1,031 |
| HTTP, 32 clients, 16 MiB each | 35-36 | 46-71 | 0 | 5.4-5.6 |
| HTTP, 3,000 stalled senders | 55-56 | 81-84 | 0 | |
| HTTP, 500 unread responses of 10 MiB (shared payload bytes) | 21-23 | 16-46 | 0 | |

A put of one listing costs the server 44-48 µs of CPU over gRPC and 44-45 µs over HTTP, with 32 calls outstanding.
Decoding a listing with 64 dimensions and four fields from JSON takes 7.4-8.0 µs. It took 12.1-12.4 µs with
`strconv.ParseFloat` for every number, which is now the fallback for exponents and near-ties.

## What the budget does not cover

- Connection buffers are bounded by count, outside the budget. With garbage, the excess over 32 MiB reached 42 MiB.
- One reservation is capped at 20 MiB, so that any valid request fits. Such a request runs without other large
  ones, and may decode to 32 MiB.
- A gRPC call can buffer 64 KiB before its handler runs. Yielding keeps the number of such calls low, but is not a hard bound.
- During a connection flood, a new connection waits behind the others; a gRPC one may be refused.
