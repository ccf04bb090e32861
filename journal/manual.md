# The structure of the manual

## Problem

A model that tried the product as a new user found the documents an exact specification and a poor manual. They listed exceptions before the normal case,
no page showed the JSON response of a search or a batch, and `docs/` named releases 0.3.0 or 0.4.0 49 times. Repeated shortening had removed subjects and reasons from sentences.
The goal is that a reader who has only the documents can model a listing, build a results page and replace a failed node.

## Options

| question | options | choice |
|---|---|---|
| How to group the pages | Directories for guides, reference, operations and internals, or one index over flat files | The index, `docs/README.md`. Moving files breaks every link and every open branch, and can follow as a commit of its own. |
| How to introduce the design | Cut `architecture.md` from 7,900 words, or add a page | A new `overview.md` of about 1,500 words. `test/architecture` reads two sections of the long page, and its details have no other home yet. |
| Where to describe old releases | Beside each rule, or on one page | `upgrades.md`. A reader of a new cluster needs none of it. `operations.md` keeps explicit anchors for the headings that moved. |
| How to keep the examples true | Run them once, or in a test | `TestManualExamplesReturnTheDocumentedResponses` runs those of `api.md`, `modeling.md` and `schema.md` against `lagbound dev`. |

Whole sentences and examples cost words:

| page | before | after |
|---|---|---|
| `README.md` | 1,050 | 890 |
| `api.md` | 4,900 | 6,000 |
| `operations.md`, with `upgrades.md` | 6,600 | 7,800 |
| `guarantees.md` | 1,400 | 1,700 |
| `schema.md` | 1,300 | 1,600 |

To find lost facts, a script listed each number, code span, link and heading of the old pages that the new ones lack. It found only changes of notation. It cannot find a changed meaning.

## Wrong guesses

- The modeling guide first searched for `jakcet`. That returned nothing directly after the first writes, because corrections need the term statistics, which may take 30 s. The guide now searches for `jackets`, and explains the delay.
- A summary of `if_version` said that every mismatch is `VERSION_CONFLICT`. A patch of an absent record is `NOT_FOUND`.
- A summary of the fault model promised right answers unless a majority has lost data. The promise is narrower: one lost disk in a failed majority can end it. Check each summary against the table that it introduces.

## Not done

- The pages are not in directories, and `architecture.md` is not divided by subsystem.
- `architecture.md`, `capacity.md`, `known-issues.md`, `performance.md` and `testing.md` still name old releases, many as the source of a measurement.
- No reader who lacks the code has yet tried the three tasks.
