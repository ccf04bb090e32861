# W603: reordered puts keep an embedding that the last row lacks

**Found by** a model tester. **Open.**

**How it showed.** A source sent a put with the embedding `image` (source version 1), a delete (2), and a put without `image` (3).
In the order 1, 3, 2 the record kept the image, and a search by it returned the record.

**Cause.** A put keeps the embeddings that it omits, so that a writer which predates an embedding erases none during a change of model.
For those embeddings it is a patch of only some columns, and such patches do not converge.

**No rule gives both the source's state and that change of model.** Take two puts, in order: the first has `image`, and the second omits it.

- If the source has removed the image, its state is a record without one.
- If the second put comes from a writer that predates `image`, the change of model requires a record with one.

The requests, their order and the stored state are equal in both cases, so any rule is wrong in one, unless it refuses the put. That stops the older writer.

The order cannot become irrelevant either, while the other documented rules hold. In the order 1, 2 the record has the image, because a put keeps it.
In the order 2, 1 it has none, because a skipped write changes nothing.

| option | why it was rejected |
|---|---|
| A put with a source version removes what it omits. | It silently deletes the embeddings that another program writes by patches. That loses data, where the bug keeps too much. |
| Such a put is refused if it omits an embedding of the schema. | `embedding add` would stop every feeding program at once. None can name the embedding earlier, since an unknown name is refused. |
| It is refused only if the record has that embedding. | Steps 2 and 4 of a change of model fail, and the refusal itself depends on the order. |
| Each embedding stores a source version, and a late write or delete still applies to older ones. | This converges, and would remove the deleted row's image. But a write with `"applied": false` would change records and the feed, and the two puts above would still not end in the source's state. It needs new formats for records and backups. |

None of these was built. The last is the one to try if skipped writes may ever have effects.

**A second attempt** gave each embedding an owner: a put with a source version removes an omitted embedding only if such a put had written it. Those from patches stay, which answers the first objection in the table.
A model of one record tried each rule on all 360 histories of two to five puts with the image, puts without it and deletes, in all 31,284 orders.

| rule | histories whose result depends on the order | orders that do not end in the source's state | orders that keep a deleted row's image |
|---|---|---|---|
| A put keeps what it omits, as now | 90 | 3,238 | 576 |
| A late delete removes an older embedding | 58 | 2,662 | 0 |
| An owner for each embedding | 0 | 0 | 0 |

The owner converges, but it decides the two puts above for the source. In step 2 of a change of model, the older writer then erases what the newer one has sent, and after step 4 so does a rollback of the writer.
The guide promises that it erases none, so the rule would lose data of programs that follow it. It was not built in the product. It would be right as a setting of the embedding, with a bit for each one in records and backups.

**What works.** A put that names each embedding, with `null` or `clear_embedding` for an absent one, is unambiguous. The guide now says so.
`TestPutsThatNameEveryEmbeddingConvergeInAnyOrder` checks it for 1,200 shuffled events. `w603_reordered_puts_keep_an_embedding.py` is the expected failure.
