# W304: `patch` discarded a repeated `--increment`

**Found by** a model tester.

**How it showed.** `--increment price=100 --increment price=2` added 2.

**Cause.** The flag was a map, in which the parser keeps a key's last value. No other flag is one.

**Fix.** The command parses the assignments itself, and refuses a field that is named twice, as it does for `--field`.

**Test.** `TestIncrementOfOneFieldIsGivenOnce`.
