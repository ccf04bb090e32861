"""Schedules the expiry of a field that, unlike expires_at, is checked at each due time."""

import time

from cluster import Cluster
from support import wait_until, write_all

FIELD = "ends_at"


def add_expiry_field(cluster: Cluster) -> None:
    assert wait_until(lambda: cluster.send_request("PUT", f"/v1/indexes/{FIELD}", {"type": "int64"})[0] == 200, 120)


def set_schedule(cluster: Cluster) -> None:
    schedule = {"field": FIELD, "interval_seconds": 1}
    assert wait_until(lambda: cluster.send_request("PUT", "/v1/expiry", schedule)[0] == 200, 120)


def write_records(cluster: Cluster, ids: list[str], lifetime_seconds: int) -> None:
    fields = {FIELD: int(time.time()) + lifetime_seconds}
    write_all(cluster, [{"op": "put", "id": record_id, "fields": fields} for record_id in ids])


def wait_for_deletion(cluster: Cluster, record_id: str, timeout: float) -> bool:
    return bool(wait_until(lambda: cluster.send_request("GET", f"/v1/records/{record_id}")[0] == 404, timeout))
