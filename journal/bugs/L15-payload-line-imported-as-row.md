# L15: a line of a payload was imported as a row

**Found by** a model tester of reports.

**Symptom.** In `query --json | import`, an indented payload made the page fail, and one of its lines changed another record's price. `get --json` had the same effect.

**Cause.** The commands print a payload with its line breaks, and the importer took every line for a row.

**Fix.** When a line is no valid row, `joinLines` reads on to the end of its JSON value. If that fails and the later lines may be the value's, the import stops. A truncated row before whole rows still rejects only itself. Replacing the line breaks in the output lost, because a payload's text must be returned unchanged.

**Test.** `TestLinesOfAPayloadAreNeverRows`, which also cuts the input at every byte. `TestTruncatedLineRejectsOnlyItself` keeps the earlier behavior.

**Cost.** A row that is cut after a colon or within an array, and that only the file's last row follows, stops the import before that row.
