# W803: a text query ignored its terms after the 32nd (EXC-73)

**Found by** a model's reading of the manual.

**How it showed.** A query of 33 terms with `match` set to `all` returned records that lacked the last one. A Chinese or Japanese query reaches that length with 34 characters.

**Cause.** The parser dropped those terms, so that a score stayed below 2^24, which a float32 holds exactly.

**Fix.** Every term counts. Above 128 terms the weights are capped instead, which keeps the bound and changes no match.
Nodes of 0.6.0 refuse such a query, so until the finalization the coordinator still drops the terms, and sets `incomplete_terms`.
Refusing long queries was rejected, because programs that send a whole description would stop working.

**Wrong guess:** that raising the limit would do. The work of term-at-a-time MAXSCORE grows with the square of the optional terms, and a segment's step cannot be divided.
Above 32 such terms, the evaluator now adds up all lists instead. These are ms of a node's CPU time for 60,000 abstracts from SciFact, in one run on a busy AMD EPYC.

| query of up to 1,024 bytes, any term | 32 terms | all, MAXSCORE | all, added up |
|---|---|---|---|
| the start of an abstract | 2 | 10 | 9 |
| the most frequent words | 8 | 366 | 22 |
| two frequent words, 204 times | 7 | 73 | 30 |

**Tests.** The case "long queries" of `TestTypedTextFindsListings`, `TestEvaluatorEqualsExhaustiveScoring`, and `TestTextIndexOfThePreviousReleaseIsRebuiltAfterTheFinalization` for the time before the finalization.
Two assertions that required the 33rd term to be ignored now require it to count.
