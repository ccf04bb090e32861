# Keeping expiry from deleting the wrong records

## Problem

Expiry deletes unattended, and cannot be undone. Release 0.3.0 had four faults:

- `expiry set price` passed its check on an empty cluster, and then deleted the records that were loaded.
- The README's purge, `expires_at` below the current time, deleted the records with 0, which the schedule keeps.
- A restore dropped the schedule. Simply setting it again would delete most of an old backup.
- The time came from a majority of the five metadata voters. In a test with 60 mocked nodes, three voters 400 days ahead deleted a record before its time.

## A schedule that precedes its records

| option | verdict |
|---|---|
| Refuse a field without values | Not built. Setting the schedule first is the natural order, and users would learn to add the override. |
| Repeat the check until it passes once | Not built. One price above 1.8 billion, loaded first, ends the protection. |
| Refuse every purge of more than half | Not built. It stops expiry for lifetimes below the interval, and after a long outage. |
| Ignore values below a plausible date | Not built. It misses creation times, and 1 is a common way to say "expired". |
| Before each purge, count the values that had passed at the last successful check | Chosen. |

The previous purge deleted those values, so any that exist were expired when they were written. In normal use there are none, and the check is one count of
an empty range. The purge then excludes that range, so a load between the check and the purge is not deleted unchecked. Until a check has seen future values,
the cutoff is the current time, which catches creation times. A restore resets the schedule to that state.

`expires_at` is exempt except after a restore: the default schema defines it as an expiry time, and programs rely on a past value being deleted.

## A manual purge and 0

| option | verdict |
|---|---|
| Correct only the examples | Not enough. Scripts that copied them keep deleting. |
| Refuse the purge if a record with 0 matches | Not built. One such record would stop a nightly job, and one written during the purge would still be deleted. |
| Start a range without a lower bound at 1 | Chosen. The cost is that `count` and a dry run can differ for one filter. |

## Clocks

The time is now the one that a majority of all nodes has reached. The lowest of all clocks was not chosen, because one clock that is behind would stop expiry.
