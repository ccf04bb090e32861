# Increments and updates by filter

## Increments

A counter needed a read and a conditional write, and took 80 steps a second under contention. An increment is now part of a patch, and apply adds it.
Its result joins the saved result of its idempotency key, so a repeat returns the first value.

The first version cost a node 15 to 22% more than a price edit in batches of 100, because each result built and marshaled a map. With the result encoded directly,
as records are, it is 6% on average (16.4 against 15.5 µs). Single writes cost 11% more (232 against 208 µs), and rounds differ by about as much. Both are from three alternating
rounds on 8 busy cores of an AMD EPYC. Adding up the increments of one entry was not built, because each needs its own version, value and change.

Once the decoder read a price edit without reflection, the gap was 10% to 28% again. A profile of batches attributed it to the map of increments, which reflection still filled (3.7% of the nodes' time),
to an allocation for each sum (2.0%), and to compacting the larger saved results (2.7% more). The decoder now reads increments too, and sums and their messages are allocated in blocks.
The saved value remains, because a retry must return it. The gain of these changes was not measured.

## Updates by filter

An update is a purge whose command has a patch. Jobs, limits, listing, cancellation and progress are the purge's.

A delete may be repeated, and a patch may not: its record can still match, and two nodes can run one step. A mark in each record would cost bytes for ever.
The shard's replicated cursor is enough. Keys are proposed in order, so apply skips those at or below it. Both halves of a split inherit it.

Three things differ from a delete:

- An entry of 256 keys copies the patch 256 times, so the patch counts toward the limit at which an entry ends early.
- A full disk or full keyword memory stops the command at its key, and the job repeats it. Skipping would leave listings visible, with the state `done`.
- A record that the patch would make too large can never succeed. Waiting would block the job, so it counts in `failed_count`, and `update --wait` fails.

A purge on an expiry field leaves out the values of 0 or less. An update does not, because nothing is lost, and its count then equals that of a query.

The checker sees an update as one patch for each id, whose outcome is unknown and which must take effect before the job is done.
