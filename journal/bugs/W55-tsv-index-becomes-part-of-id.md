# W55: the index of a TSV file became part of each id

**Found by** a model tester of the clients and connectors.

**How it showed.** A TSV file had only an unnamed index and `id`. With `--ignore-columns '#1'`, import created the id `0\tm1` instead of `m1`, and exited with 0.

**Cause.** `NewCSVReader` took the first delimiter that gave an `id` column, and tried the comma first. That parser trims the leading tab of the header, and so finds one column called `id`.

**Fix.** It takes the first delimiter that gives `id` and another column, or else the first that gives `id`.

**Test.** `TestTabBesideAnUnnamedColumnIsADelimiter` fails without the fix.

**Cost.** The header is parsed four times.
