# W33: a part of a pipe's last value stayed in its record

**Found by** a model tester, as a lead.

**How it showed.** A CSV producer failed at `19` of `19.99`. Import stored 19, and the resumed run rejected the whole row.

**Cause.** The fix of L52 assumed that a resumed run replaces a truncated value. It may reject the row, or never happen.

**Fix.** The last CSV row of a pipe is rejected without a line break, unless its last cell is ignored, or is a payload or embedding in brackets.
The check uses the decoded text, so it also holds for UTF-16.

**Test.** `TestStreamThatEndsInsideAValueStoresNoPartOfIt` fails without the fix.

**Cost.** A complete stream without a final line break has its last row rejected, with the remedy. Regular files are unaffected.
