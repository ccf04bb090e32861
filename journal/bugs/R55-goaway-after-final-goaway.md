# R55: a stopping node sent a `GOAWAY` that raised the last stream ID

**Found by** a model tester of the fix of [H80](H80-grpc-purge-without-a-key.md), which caused it. No release has it.

**How it showed.** A node was paused for 1 s and then got `SIGTERM`, with a `CreatePurge` without a key in progress. The connection had `GOAWAY` frames with the
last stream IDs 2^31-1, 3 and 2^31-1. Without the pause it had the first two. A grpc-go client treats the third as a connection error, which ends its other calls.

**Cause.** The node appended its own frame whether or not grpc-go had sent the final one.

**Fix.** It omits the frame once the server has begun to stop, which precedes grpc-go's first `GOAWAY`.

**Test.** `TestNoGoAwayFollowsTheFinalOneOfAGracefulStop` fails without the fix.

**Cost.** None.

**A remaining race.** That test failed once in CI. The server learns of its stop through a listener that a goroutine registers, and on a busy machine the stop
preceded that goroutine. A delay of 50 ms in it failed every run. `NewServer` now waits for the registration (`TestStopDirectlyAfterTheRegistrationEndsTheContext`).
