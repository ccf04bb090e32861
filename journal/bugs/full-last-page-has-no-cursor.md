# The manual promised a cursor on every full page of a query

**Found by** a model tester.

**How it showed.** An exactly full last page had no `next_cursor`.

**Cause.** A query omits the cursor when it knows that no record follows, which saves a request. One sentence of the API reference said otherwise.

**Fix.** The sentence now matches the other guides and both clients: the last page is the one without a cursor. No answer was wrong, so the code is unchanged.

**Test.** None was added, since no behavior changed.
