# L52: a piped CSV stream that ended inside an id overwrote another record

**Found by** a model tester of clients and connectors.

**How it showed.** The producer failed at `s345,1345,m34` of `s345,1345,m345`. Record m34 got those values, and the resumed import did not repair it.

**Cause.** A last row without a line break was imported, on the assumption that a resumed run replaces it. That holds only if its id is whole.

**Fix.** Such a row is rejected if its last cell is the id. A resumed run reads it again.

**Test.** `TestStreamThatEndsInsideAnIDChangesNoOtherRecord` fails without the fix.

**Cost.** A whole stream with the id last and no final line break has its last row rejected, with that cause. Files are unaffected.
