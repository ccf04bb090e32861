"""The cluster that a client belongs to."""

from collections.abc import Iterable

CLUSTER_HEADER = "Lagbound-Cluster"


class ClusterBinding:
    """Ties a client to the first cluster that responds, because an address may change owners.

    It is safe for concurrent use without a lock, which a forked child could inherit while held.
    """

    def __init__(self, urls: Iterable[str]) -> None:
        self.headers: dict[str, str] = {}
        """What each request must send."""
        self._cluster_ids = dict.fromkeys(urls, "")
        self._confirmed_ids = self._cluster_ids.copy()
        """The IDs that were reported at or after the last change of `_cluster_ids`."""

    def describe_other_cluster(self) -> str:
        """Return what the error of an unreachable endpoint adds if another has left the cluster."""
        bound_id = self.headers.get(CLUSTER_HEADER)
        if set(self._cluster_ids.values()) <= {"", bound_id}:
            return ""
        return (
            f"; another endpoint is not in cluster {bound_id}: if that has moved, "
            "start the node of this endpoint, or create a new client"
        )

    def accept_cluster_id(self, url: str, actual_id: str | None) -> bool:
        """Report whether a response from `url` with `actual_id` is from the client's cluster."""
        if not actual_id:  # From a proxy, or a node before release 0.5.0.
            return True
        if self._cluster_ids[url] != actual_id:
            # The other addresses may have changed owners since their last responses.
            self._confirmed_ids = dict.fromkeys(self._cluster_ids, "")
        self._cluster_ids[url] = self._confirmed_ids[url] = actual_id
        bound_id = self.headers.setdefault(CLUSTER_HEADER, actual_id)
        if actual_id == bound_id:
            return True
        # A cluster whose nodes have all moved has a new incarnation, at every endpoint.
        has_same_origin = actual_id.partition("-")[0] == bound_id.partition("-")[0]
        if has_same_origin and set(self._confirmed_ids.values()) == {actual_id}:
            self.headers[CLUSTER_HEADER] = actual_id
            return True
        return False
