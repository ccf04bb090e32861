# R49: `export` failed on records with many short list elements

**Found by** a model tester of the clients.

**How it showed.** On a 128 MiB node, the export of records with 640 one-byte keywords ended after 672 of 4,000, with `ask for fewer records`.

**Cause.** The export sizes a page by its encoding, and the node also counts each element. Only `OVERLOADED` lowered the page's limit.

**Fix.** `INVALID_ARGUMENT` lowers it too, and is reported once a page of one record gets it.

**Test.** `TestExportLowersTheLimitOfAPageThatIsTooLarge` fails without the fix.

**Cost.** Such an export repeats about every second request. An invalid filter takes four requests to report.
