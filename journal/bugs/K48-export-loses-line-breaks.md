# K48: a JSON Lines export lost a payload's line breaks

**Found by** a model reviewer of the documents, as CON-19.

**How it showed.** After an export and an import, an indented payload had spaces instead of line breaks.

**Cause.** A row must be one line, and the replacement could not be inverted.

**Fix.** Such a payload gets a marker of tabs and spaces, and its line breaks and tabs are escaped with the same two characters. Import inverts that.
Python's `json`, pandas, Arrow and release 0.4.0 read such a row. Literal line breaks would break readers of lines, and an additional member would
be an unknown column to earlier releases.

**Test.** `TestPayloadWithLineBreaks` fails without the fix.

**Cost.** 8 bytes for such a payload, and 1 or 2 for each line break or tab. Its row has tabs, which matters to a program that loads JSON Lines as tab-separated text.
