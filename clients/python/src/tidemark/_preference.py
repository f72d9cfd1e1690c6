"""The choice of the endpoint that gets a call's first attempt."""

import random
import threading
import time

# The shortest time between two probes of the home endpoint.
PROBE_INTERVAL_SECONDS = 5.0


class EndpointPreference:
    """Prefers a random home endpoint while it works, so that clients stay spread over the nodes. Thread-safe."""

    def __init__(self, endpoint_count: int) -> None:
        self.home_index = self.index = random.randrange(endpoint_count)
        self._probe_time, self._lock = 0.0, threading.Lock()

    def select_endpoint(self, index: int) -> None:
        if self.index == self.home_index:
            self._probe_time = time.monotonic() + PROBE_INTERVAL_SECONDS
        self.index = index

    def claim_probe(self) -> bool:
        """Return whether the caller must probe the home endpoint now."""
        if self.index == self.home_index:
            return False
        with self._lock:
            now = time.monotonic()
            if now < self._probe_time:
                return False
            self._probe_time = now + PROBE_INTERVAL_SECONDS
            return True
