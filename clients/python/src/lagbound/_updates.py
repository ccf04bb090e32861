"""Jobs that patch every record that matches a filter."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, TypeVar
from urllib.parse import quote

from lagbound._administration import Administration
from lagbound._results import Purge, PurgeState
from lagbound._transport import Policy
from lagbound._values import Fields, Filter, convert_fields, encode_members

_POLL_INTERVAL = 0.2


@dataclass(frozen=True, slots=True)
class Update:
    """The progress of an update. `failed_count` counts the matches that it would make too large."""

    id: str
    state: PurgeState
    updated_count: int
    failed_count: int = 0
    filter: dict[str, Any] | None = field(default=None, compare=False)
    created_at: str = field(default="", compare=False)


_Job = TypeVar("_Job", Purge, Update)


def wait_for_job(get_job: Callable[[str], _Job], job_id: str, timeout: float | None) -> _Job:
    """Return the job once it is done or canceled, or raise TimeoutError after `timeout` s."""
    start = time.monotonic()
    while (job := get_job(job_id)).state == "running":
        if timeout is not None and time.monotonic() - start >= timeout:
            kind = type(job).__name__.lower()
            raise TimeoutError(f"{kind} {job_id} is still running after {timeout} s")
        time.sleep(_POLL_INTERVAL)
    return job


class Updates(Administration):
    """The methods of Client for updates by filter."""

    def preview_update(self, filter: Filter, fields: Fields) -> int:
        """Return the number of records that an update would patch, and change nothing."""
        patch = convert_fields(fields)
        return int(self._post("/v1/updates", filter=filter, fields=patch, dry_run=True)["count"])

    def create_update(self, filter: Filter, fields: Fields, *, max_count: int | None = None) -> str:
        """Start patching each match of `filter` once, and return the update's id. None clears.

        It raises InvalidArgumentError, and changes nothing, if more than `max_count` records match.
        It is retried like `create_purge`.
        """
        body = encode_members(filter=filter, fields=convert_fields(fields), max_count=max_count)
        return str(self._transport.create_job("/v1/updates", body)["update_id"])

    def _call_update(self, method: str, update_id: str, policy: Policy) -> Update:
        path = f"/v1/updates/{quote(update_id, safe='')}"
        response = self._transport.send(method, path, policy=policy)
        keys = "state", "updated_count", "failed_count", "filter", "created_at"
        return Update(update_id, *(response[key] for key in keys))

    def get_update(self, update_id: str) -> Update:
        """Return the progress of an update."""
        return self._call_update("GET", update_id, Policy.READ)

    def cancel_update(self, update_id: str) -> Update:
        """Stop an update. Records that it has patched stay patched."""
        return self._call_update("DELETE", update_id, Policy.IDEMPOTENT)

    def wait_for_update(self, update_id: str, *, timeout: float | None = None) -> Update:
        """Return once the update is done or canceled, or raise TimeoutError after `timeout` s."""
        return wait_for_job(self.get_update, update_id, timeout)
