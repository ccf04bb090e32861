# U69: the retries of a job's steps started up to 1,024 goroutines at once

**Found by** CI, in which `TestLimitedStepsNeedFewGoroutinesAndPassAFailingShard` counted 890 goroutines.

**Cause.** Each retry had its own `time.AfterFunc`. After a stall, all of them fired together.

**Fix.** Retries wait in the queue in order of their due time, and the one goroutine that takes steps also waits for the first of them.

**Test.** The same test, whose limit fell from 768 goroutines to 128. It passed 100 runs on a busy machine.
