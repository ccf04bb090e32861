# H203: a log that was not read stopped a node's replicas

**Symptom.** With its standard error a full pipe, a node blocked inside Raft and kept passing `/readyz`. With the pipe closed, SIGPIPE ended it.

**Cause.** `slog` wrote to the descriptor from the calling goroutine, under the handler's mutex.

**Fix.** `logqueue.Writer` writes from its own goroutine, queues 128 KiB, and then drops and counts lines. The node ignores SIGPIPE, and the
standard library's and gRPC's loggers use the same queue. So does the error with which the process ends.

**Options.** `O_NONBLOCK` changes the open file that the parent shares, and does not help on a hung disk. A queue alone loses the line that
explains a crash. So a line waits up to 10 ms for an idle destination, and a stall costs that once. The runtime still writes a panic's trace to the descriptor.

**Test.** `TestNodeServesAndStopsWhateverHappensToItsLog`, and the tests of `logqueue`.
