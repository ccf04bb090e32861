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

## Model review

A second model, which read no Go code, compared `guarantees.md`, `api.md`, `operations.md` and `schema.md` with their versions at aced03ce.
It found no lost promise or procedure step. Most changes of meaning were new introductory sentences that claimed more than the rules below them:

| page | claim of the rewrite | correction |
|---|---|---|
| `guarantees.md` | A write can be retried safely. | That needs the same idempotency key. |
| `guarantees.md` | The example's read and search always return the new price. | That ends with the delete, and a search may fail instead. |
| `guarantees.md` | An outdated disk votes in three cases. | `--replicas 1` is a fourth. |
| `operations.md` | A node never sets aside the only copy of a shard. | The rule covers only `--replicas 1` and a sole voter after a recovery. |
| `operations.md` | Moving all nodes needs every node on this release. | Moving any majority does. |
| `operations.md` | An unfinalized upgrade refuses the new features. | It refuses the requests that need a new format. |
| `schema.md` | Normal expiry does not suspend a schedule. | That holds only after a check has passed on a value. |
| `schema.md` | Any lower bound purges records that never expire. | The bound must be 0 or less. |
| `api.md` | A put has three exceptions, and a purge is invalid in two cases. | Reserved values are a fourth exception, and an invalid filter is another case. |

Three release numbers returned, because "very old files" or "an earlier release" does not tell a reader whether a limit or a measurement applies.

The model then did the three tasks over HTTP and the command line, on three local nodes with its own schema of 12 fields and 300 listings. All succeeded at the first attempt.
The replacement node was ready within about 2 s, had a write from the outage, and passed `verify`. These gaps appeared, and the pages now cover them:

- Sorting by price as the guide described turned 203 matches into 0, because `text` defaults to `auto` and `$text` to `all`.
- A range on `expires_at`, which the guide advised, hid all 300 listings, because they lacked the field.
- The guide did not say how to build a page without typed words. An empty `text` matches nothing, and a query refuses `k` and `boosts`.
- `GET /v1/records/{id}` returns the embedding, although the reference said that reads omit it. `like_id` of a record without an embedding had no documented result.
- The guide did not say that `dimensions` is optional, or that a replacement node takes the default `--memory-limit` instead of its predecessor's.

The review did not run gRPC, the clients, zones, a secured cluster or the other procedures of `operations.md`.

## Not done

- The pages are not in directories, and `architecture.md` is not divided by subsystem.
- `architecture.md`, `capacity.md`, `known-issues.md`, `performance.md` and `testing.md` still name old releases, many as the source of a measurement.
- No person has tried the three tasks, only the model of the review above.
