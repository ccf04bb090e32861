"""States when a write began on the clocks of nodes, so that they refuse a delayed attempt."""

import random
import re
import time
from dataclasses import dataclass

CALL_START_HEADER = "Lagbound-Call-Start"
# The rates of two monotonic clocks may differ by this fraction.
_MAX_DRIFT = 0.04
# This keeps the header below 3 KiB.
_MAX_READING_COUNT = 120
# A new reading removes those older than this many seconds, whose processes may have ended.
_READING_TTL = 3600.0
_NODE_TIME = re.compile(rb'"node_time":\s*"(\w+):(\d+)"')


@dataclass(frozen=True, slots=True)
class Instant:
    """A time on both local clocks. Only the wall clock counts a suspend of the machine."""

    monotonic: float
    wall: float


def read_clocks() -> Instant:
    """Return the current time."""
    return Instant(time.monotonic(), time.time())


class ClockReadings:
    """The readings of the clocks at one endpoint, of which a load balancer has several.

    It is safe for concurrent use without a lock, which a forked child could inherit while held.
    """

    def __init__(self) -> None:
        self._by_clock_id: dict[str, tuple[int, Instant]] = {}

    def record_time(self, error_body: bytes) -> str | None:
        """Store the node_time of an error that has just arrived, and return its clock's ID."""
        match = _NODE_TIME.search(error_body)
        if match is None:
            return None
        clock_id, now = match[1].decode(), read_clocks()
        for other_id, (_, received_at) in self._by_clock_id.copy().items():
            if now.monotonic - received_at.monotonic > _READING_TTL and other_id != clock_id:
                self._by_clock_id.pop(other_id, None)
        while len(other_ids := self._by_clock_id.copy().keys() - {clock_id}) >= _MAX_READING_COUNT:
            # Behind a round-robin balancer, the oldest reading is the next that is needed.
            self._by_clock_id.pop(random.choice(list(other_ids)), None)
        self._by_clock_id[clock_id] = int(match[2]), now
        return clock_id

    def format_header(self, start: Instant) -> str:
        """Return the value of CALL_START_HEADER, which never overstates `start`."""
        times = []
        for clock_id, (milliseconds, received_at) in self._by_clock_id.copy().items():
            offset = min(start.monotonic - received_at.monotonic, start.wall - received_at.wall)
            offset -= abs(offset) * _MAX_DRIFT
            times.append(f"{clock_id}:{milliseconds + int(offset * 1000)}")
        # A proxy may drop an empty header.
        return ",".join(times) or "unknown"
