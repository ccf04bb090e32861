# What the builder's one writer does in a turn

## Overlapping row writes with graph inserts

With the new base store, three 8-core nodes used under half their cores and still refused writes. The builder's
goroutine spent half of each turn on row writes while the graph's workers were idle, and the reverse.

Row writes now run while the graph links the next 512 embeddings, and a batch grew from 1,536 to 4,096 changes.
Loading 1,000,000 listings on separate machines took about 20 s against 25 s (two runs against one, on machines that
differ in speed). On one idle machine, 120,000 changes/s of `marketplace` went from 8% refused to none, together with
that hour's cheaper filtered scans. The row writer was still the limit: see write-throughput.md.

## A larger batch starved the checkpoint

The checkpoint copied 1 MiB per turn. With turns of over 100 ms that is half a minute, and it then rested three times
as long. A node that lost power had a checkpoint with 389,000 of its 1,000,000 rows, and recovered for 97 s. The
builder now yields a third of each turn's time to a checkpoint in progress. The same fault then took 6.3 s.

## Deferring the sweep

At 768 dimensions, repair costs as much as insertion. A backlog now defers the sweep while slots are spare. Refusals
in a burst of 18,000 changes/s fell from 22% to 3%, measured together with the overlap above and on other machines.
