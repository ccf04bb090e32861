# R46: `recover` reported a survivor that had just started as down

**Found by** CI, as an intermittent failure of `TestRecoverKeepsTheLogOfADivergedSurvivor`.

**How it showed.** Right after both survivors had started, `recover` said that one of them did not take part, with `connection refused`.

**Cause.** After a failed connection, the transport answers calls with that error for 10 ms, and again if the next attempt takes over 50 ms.
Data requests need this to fail over quickly, and they retry. The inspection of survivors makes one call.

**Fix.** The inspection first waits for a connection attempt that began after the request. A survivor that is down is still reported at once.

**Test.** `TestRecoveryReachesASurvivorThatHasJustStarted` fails without the fix.

**Cost.** A survivor that drops packets is reported after up to two connection timeouts of 2 s.
