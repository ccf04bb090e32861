# H12: on a full or hung disk, a metadata change made `status` and reads hang

**Found by** a model tester of storage.

**How it showed.** One node had no free byte when an index was added. Its `status`, and reads of the new field, gave no response in 40 s.
The index stayed `building` for the whole cluster.

**Cause.** Requests stored the new metadata on their own goroutines, under a mutex that ignores their contexts.

**Fix.** One goroutine at a time stores it, and a request waits for that only until its deadline. The metadata is still durable before
it is used. A node that has an older schema for 5 s no longer keeps an index from being ready, just as a node that is down.

A search for the same mistake, by reading and with `fsfreeze` under load, found these:

| wait | fix |
|---|---|
| Pebble's `Metrics` waits for any write of its manifest, and every report called it: `status`, `/metrics` and admission. Reports also listed directories. | `concurrent.Sampler` returns the previous result after 50 ms. |
| A call to the node's own replica read the disk on the request's goroutine, so a hedge that won could not answer. | It runs on another goroutine, and is abandoned 100 ms after its context ends. Beyond 64 abandoned calls, the node refuses further ones. |
| Backups queued on a mutex behind a snapshot that was being written. | They wait under their contexts. |

**Tests.** `TestNodeThatCannotStoreMetadataBlocksNoRequest`, `TestGetLoadDoesNotWaitForAHungManifestWrite` and
`TestLocalCallEndsWithItsContextOnAHungDisk` fail without their fixes. `fsfreeze` blocks only writes, so hung reads were not tried on a real disk.

**Cost.** A local read, query or write changes goroutines once more. That was not measured.
