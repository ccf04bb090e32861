# W623: a timestamp bound loses its fraction of a microsecond

**Found by** a model tester.

**How it showed.** `gte` of 12:00:00.000000001 matched a record of 12:00:00.

**No rule is right for both cases.** A record that was written with 12:00:00.000000001 is stored exactly like one written with 12:00:00. The same bound must match the first and not the second.

| rule | fails for |
|---|---|
| Round a lower bound up. | A record written with Go's `time.Now()` would not match `gte` of that same time, 999 times in 1,000. |
| Refuse a bound with such a fraction. | Every program that passes `time.Now()` or a pandas timestamp as a bound. |
| Store nanoseconds. | An int64 then spans only the years 1678 to 2262, and stored data has the years 1 to 9999. |
| **Drop the fraction everywhere.** | A bound that is computed as one nanosecond after a stored value. |

The last rule stays, because it treats equal inputs equally. The reference now says that it applies to bounds. For "after", use `gt`.
