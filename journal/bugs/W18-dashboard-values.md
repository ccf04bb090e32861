# W18: the dashboard showed false values

**Found by** a model tester of the dashboard.

| symptom | cause | fix |
|---|---|---|
| `9223372036854775807` read `9223372036` | Payloads were cut at 500 characters. | The cut has an ellipsis and a badge. |
| `1e400` read `null`; decimals were rounded, keys reordered and duplicates dropped | Payloads were parsed and serialized again. | The page shows the response's own text. |
| Two ids looked equal | Cells clipped their text and collapsed its spaces. | Cells wrap, and invisible characters are escaped. |
| "5 found" | That was the page size. | A full page reads "the first 5". |
| "and 6 lower" hid the fullest node | Series were chosen by their peak. | All but one are chosen by their latest value. |
| A lag of 0 across a pause | A line joined the samples before and after a slow response. | More than 3 s between samples leave a gap, as does a replica of unknown lag. |

**Tests.** `TestSearchConsoleShowsValuesExactly`, `TestChartsShowTheFullestNodeAndNoLineAcrossAPause`.

**Cost.** A string payload now appears with its quotes.
