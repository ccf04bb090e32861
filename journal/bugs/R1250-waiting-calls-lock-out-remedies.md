# R1250: waiting administrative calls locked out `resume`, `recover` and cancellations

**Found by** a model tester of the fix of B1080, which caused it. It is in no release.

**Symptom.** During an outage, 200 callers repeated `verify` at a 128 MiB node. `resume` and `purge cancel` were `OVERLOADED` for 10 s, and `recover` took up to 59 s.

**Cause.** The calls that wait for an outage, and those that end it, had the same limit.

**Fix.** The latter may exceed it by a quarter.

**Test.** `TestWaitingAdministrativeCallsHoldAnEighthOfTheRequestMemory` sends `Resume` at the limit.
