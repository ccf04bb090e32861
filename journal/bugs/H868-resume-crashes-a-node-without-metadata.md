# H868: `resume` crashed a node that had no metadata yet

**Status:** fixed. **Found by** seed 284 of the simulation.

**How it showed.** A node rebooted before it had stored its first cluster state, while the others already listed it. `resume` reached it, and it panicked with a nil dereference. Nothing was lost.

**Cause.** Such a start is unconfirmed, so the node reviews the waiver. The review read the node's incarnation from a state that it did not have.

**Fix.** A node without a state awaits nobody, so it takes no waiver.

**The same mistake.** A seed of the profile `power-loss` rebooted a node during `init`, between its first replica and its first state. Its poll of a witness failed, and the search for a relay read the missing state.
Such a node now polls no witness until it has a state, without which none counted anyway.

**Tests.** `TestNodeWithoutMetadataTakesNoWaiver` in `internal/node`, and `TestNodeWithoutMetadataCountsNoWitness` in `control/cluster`.
