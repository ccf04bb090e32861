"""The cluster that a client belongs to."""

CLUSTER_HEADER = "Lagbound-Cluster"
SUCCESSOR_HEADER = "Lagbound-Successor"


class ClusterBinding:
    """Ties a client to the first cluster that responds, because an address may change owners.

    It follows that cluster through recoveries, and never back. It is safe for concurrent use
    without a lock, which a forked child could inherit while held.
    """

    def __init__(self) -> None:
        self._successors: dict[str, str] = {}
        """Maps each former ID, starting with the empty one, to the next. No entry changes."""

    def get_cluster_id(self) -> str:
        """Return the ID of the client's cluster, which is empty before the first response."""
        cluster_id = ""
        while cluster_id in self._successors:
            cluster_id = self._successors[cluster_id]
        return cluster_id

    def get_headers(self) -> dict[str, str]:
        """Return what each request must send."""
        cluster_id = self.get_cluster_id()
        return {CLUSTER_HEADER: cluster_id} if cluster_id else {}

    def accept_cluster_id(self, actual_id: str | None, successor_id: str | None) -> bool:
        """Report whether a response with the given two headers is from the client's cluster."""
        if not actual_id:  # From a proxy, or a node outside a cluster.
            return True
        current_id = successor_id or actual_id
        bound_id = self.get_cluster_id()
        is_new = current_id != bound_id and current_id not in self._successors
        if is_new and bound_id in ("", actual_id):
            self._successors.setdefault(bound_id, current_id)
        return self.get_cluster_id() == current_id
