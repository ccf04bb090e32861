# What the epochs, the record format and the components cost together

The version gate, epochs, confirmed starts, the list of parts and the index components all touch the write or search path.
Their limit was 3% of the main job's speed. c303037 (0.5.0) and cfd04fc2 ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine.

`lagbound bench --nodes 3 --cpus-per-node 8 --mix churn --purge-fraction 0.08`. Open-loop runs last 25 s and kill `n2` after 10 s.
Closed-loop runs last 12 s, with `--batch-size 250 --concurrency 32`. Cells list the runs in order.

| | 0.5.0 | cfd04fc2 | ratio of the medians |
|---|---|---|---|
| 500,000 x 64 at 18,000 changes/s: CPU µs per change | 272, 254, 247 | 263, 247, 245 | 0.97 |
| then CPU µs per search of the mix | 873, 847, 829 | 846, 837, 868 | 1.00 |
| 200,000 x 768 at 12,000 changes/s: CPU µs per change | 425, 411, 420 | 405, 408, 440 | 0.97 |
| then CPU µs per search of the mix | 1,003, 1,059, 1,071 | 978, 1,042, 1,207 | 0.98 |
| 500,000 x 64, closed loop: thousands of changes/s | 111, 106, 108 | 108, 113, 109 | 1.01 |
| 200,000 x 768, closed loop: thousands of changes/s | 47.2, 50.7, 47.7 | 49.2, 52.3, 49.1 | 1.03 |

All twelve open-loop runs counted. No difference is larger than the spread of one build's runs.
