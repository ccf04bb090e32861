"""A nearly full node, which has no cells, misses small clusters that were written before the large one beside them.

--control writes the records in random order. Exact searches must find the nearest records in both cases."""

from w118_cells_miss_early_small_clusters import check_recall

if __name__ == "__main__":
    check_recall(capacity_share=0.96)
