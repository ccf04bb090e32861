# L975: one failed request let `backup --single-writer` replace another backup's manifest

**Found by** a model tester's reading of the fix of [L802](L802-single-writers-replace-a-manifest.md), before its release.

**How it showed.** A mock S3 service enforced conditional writes, but refused one probe with status 403. Another backup created its manifest just before this one's write, and both succeeded.

**Cause.** Any error of the probe selected the consensus, whose last write has no condition. The consensus excludes only other backups that take part in it.

**Fix.** An error counts as a refusal of the condition only if it recurs in three probes, and the same write without the condition succeeds after each. If that write fails, so does the backup.

**Rejected.** A list of the statuses that mean a refusal would turn away services that 0.6.0 accepted with the flag.

**Limit.** A service that fails exactly those three conditional writes cannot be told from one that refuses the condition.

**Tests.** `TestFailedProbeDoesNotReplaceAConditionalWrite` fails without the fix. `TestSingleWriterAcceptsAnyRefusalOfTheCondition` covers the other case.

**Cost.** Five more requests on a service that refuses the condition with a status other than 501.
