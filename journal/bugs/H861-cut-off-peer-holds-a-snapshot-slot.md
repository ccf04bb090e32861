# H861: a peer that was cut off held a snapshot's slot for 25 s

**Found by** the simulation's profile `zone-outages`, in 1 of 60 seeds.

**How it showed.** A leader was sending a snapshot to a voter when the leader's zone was cut off. The next leader needed that voter for its majority, and the voter refused its snapshot for 25 s. The shard was unavailable meanwhile.

**Cause.** A node receives one snapshot per group, and two in all. Only a transfer without a stream yielded to another, and a partition closes no stream until the timeout of 20 s. A sender's two slots had the same fault.

**Fix.** A transfer yields its slot to one that waits once it has passed no chunk for 3 s, and its peer answers no probe. Either condition alone would also end transfers that are merely slow.

**Tests.** `TestNewTransferReplacesOneWhoseSenderIsCutOff` and `TestTransferToARecipientThatIsCutOffYieldsItsSlot`.
