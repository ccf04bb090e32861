# Where the time of the main job goes

## Question

No run on 60 machines has counted, and processes of one machine show neither its latency nor its refusals.
At full size, how far is each phase from the hardware's limit, what do the machines wait for, and why are the last ones last?
