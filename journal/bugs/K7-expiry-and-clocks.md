# K7: expiry and wrong clocks

**Found by** a model tester, in the documents and from reading.

## The schedule stayed in the future

**How it showed.** With mocked nodes whose clocks were 400 days ahead and then corrected, no purge started. Setting the same schedule again keeps `NextRunAt`, so that would not help.
With `NextRunAt` corrected, the check before the purge still counted live records as expired at its last success, and suspended the schedule.

**Cause.** `NextRunAt` and `CheckedAt` only ever advanced.

**Fix.** The metadata leader rewinds `NextRunAt` once the clocks of a majority of all nodes are more than one interval before the last due time. The time that starts
a purge would not do: with one node down, one slow clock lowers it, and a due time would repeat. Rewinding `CheckedAt` too caused [L68](L68-slow-clocks-bypass-expiry-check.md).

**Test.** `TestExpiryContinuesAfterFastClocksAreCorrected`.

**Cost.** A leader whose own clock is that far behind polls the nodes about once a second.

## Two limits that no fix can remove

Neither breaks a promise, and both are in [the schema's page](../../docs/guides/schema.md#scheduled-expiry).

- **A majority of fast clocks deletes records early.** A cluster that was stopped for a year, and one that restarts with its clocks a year ahead, have
  the same files and clock readings, and the first must purge as soon as possible. A running cluster could notice the step on its monotonic clocks, but the correction of
  slow clocks is the same step. Requiring all clocks lets one slow clock stop expiry, and fails when all are fast.
- **A creation time that was mostly in the future at one check is taken for an expiry time.** Its values and the requests are those of a table of short lifetimes, which must expire.
