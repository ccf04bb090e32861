# B366: a burst of texts that normalization expands exceeded the lag bound

**Found by** a model tester.

**How it showed.** After plain texts, texts of 5,400 times U+FDFA took the index lag to 8.5 s.

**Cause.** The leader charged a text by its bytes, but that character grows from 3 bytes to 33 before it is split.

**Fix.** The leader charges the bytes after decomposition. That costs it a table lookup for each character beyond ASCII.
Version 2 of the analyzers treats that ligature as a separator, which alone passed the script. But it also spells out symbols such as U+3334, with which the lag reached 6.1 s.

**Test.** `TestTextIsChargedByItsNormalizedSize`.
