# R64: the Go client's `Write` exceeds the limit on a decoded request

**Found by** a model tester of the clients and connectors.

**How it showed.** All of 1,000 valid puts failed with `INVALID_ARGUMENT`. Each had 64 lists of 18 one-byte elements. Calls of 100 succeeded, and so did 48 lists of 26 elements.

**Cause.** `splitIntoBatches` keeps a request within 4 MiB encoded, which can exceed 32 MiB decoded.

**Fix.** An operation counts as the larger of its encoded size and an eighth of an upper bound on its decoded size.

**Test.** `TestWriteSplitsByDecodedSize` sends such puts to the real gRPC server, on one id and on 1,000. It fails without the fix.

**Cost.** One more pass over each operation's fields. It was not measured.
