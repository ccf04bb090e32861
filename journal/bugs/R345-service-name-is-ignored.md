# R345: `OTEL_SERVICE_NAME` was ignored

**Found by** a model tester.

**How it showed.** Exported spans always had the service name `lagbound`.

**Cause.** The SDK merges the given resource over the environment's.

**Fix.** The node's attributes are defaults, which the environment overrides. The queue's size stays fixed, because it bounds memory. The manual now lists the variables that apply.

**Test.** `TestEnvironmentOverridesTheResourceOfSpans`.
