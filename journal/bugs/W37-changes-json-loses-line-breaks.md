# W37: `changes --json` lost a payload's line breaks

**Found by** a model tester of the clients, from the code.

**How it showed.** Each line break of a payload was printed as a space, although `--json` prints everything exactly.

**Cause.** A change must be one line, and the replacement could not be inverted.

**Fix.** The command uses the escapes of an [export](K48-export-loses-line-breaks.md).

**Test.** `TestChangesEscapesTheLineBreaksOfAPayload`.

**Cost.** As for an export. A consumer that needs the payload's white space must decode the escapes.
