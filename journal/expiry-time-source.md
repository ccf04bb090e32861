# One time source for expiry

## Problem

Release 0.5.0 computed two majority times from whatever clocks answered, however far apart they were. With one node down and one wrong clock, those
are a right and a wrong time, and nothing shows which is which. Each rule for choosing between them moved the failure: L99, L101, L124, H163 and R126 were fixed
in turn, and left L133 (a backdated check), R109 and R127 (a field that is never confirmed). A separate rule suspended a new schedule when clocks stepped back (R108).

## Options

| option | result |
|---|---|
| Record the lower time at each check | L101 and L133, which delete records that should suspend the schedule. |
| Record the higher time | L124 and H163, and one fast clock suspends a healthy schedule. |
| Purge at the lower time, but confirm a field only within 5 s | 0.5.0. It has a third state, "passed but unconfirmed", which no response shows. |
| No time unless a majority agrees within 60 s | Chosen. `computeClusterTime` is the only reader of clocks, and every caller fails without it. |
| Also drop all protection against a majority that steps back | Not built. R108 would pass, but L68, L98 and R84 would delete records again. |

For a step back, one rule remains: a value that has passed does not become a future time (`computeCutoff`). Due times now use that cutoff too, in place of the
suspension. The entry for R108 had claimed that it and L98 cannot both hold. That was wrong: the clock readings are equal, but the values are not.
R108's are mostly above the former time, and L98's are below it.

## Costs and limits

- One wrong clock and one stopped node of three now stop expiry. 0.5.0 purged at the lower time.
- The time has an uncertainty of up to a minute. The first version dated a check by the lower time, so L133's script, with 15 s of skew, still kept 1 of 100 records.
  A check now has [the higher time, and a count of the values between the two](bugs/L133-slow-clock-backdates-later-checks.md).
- While a majority of the clocks is slow, a writer with a correct clock is ahead of the cluster, and its creation times can confirm a new field.

## Tests

`clock_test.go` has one test for each of L133, R108, R109 and R127, and all four fail on 0.5.0. These tests with mocked clocks required expiry to work with two clocks that were far apart:

| old test | successor | why it is as strict |
|---|---|---|
| `TestOneSlowClockConfirmsNoField`, `TestOneFastClockDoesNotSuspendAConfirmedField`, `TestOneFastClockDoesNotPostdateTheCheck`, `TestOneSlowClockDoesNotBackdateAConfirmedField` | The same, with 60 s of skew | They keep the same records at the largest skew that has a time. `TestNoCheckPassesWhileClocksDisagree` allows no purge above it. |
| `TestOneSlowClockDoesNotBackdateTheCheck` | `TestScheduleIsRefusedWhileClocksDisagree` | No schedule exists that could delete a record. |
| `TestPurgesRunWhileClocksDisagree` | `TestClocksWithinAMinuteConfirmAField` | It also requires the confirmation. Purges at a day of skew are given up deliberately. |
| `TestSettingAScheduleAgainConfirmsItsField` | The same, starting from an empty field | Skew no longer leaves a field unconfirmed. |
| `TestClockOfAMinorityExpiresNoRecordEarly` | The same | It now also requires a refusal until the third clock reports. |
