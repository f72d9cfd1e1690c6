"""A client's use of one cluster, and the choice of its successor."""

import threading
from collections.abc import Collection

from google.protobuf.message import Message

from tidemark._errors import ClusterReplacedError, TwoSuccessorsError
from tidemark._feed_start import FeedStart
from tidemark.proto import purges_pb2

# The IDs of a cluster's predecessors, oldest first, and then its own. Each recovery founds a successor.
Ancestry = tuple[int, ...]


def select_latest(own: Ancestry, candidates: Collection[Ancestry]) -> Ancestry:
    """Return the latest successor of own among candidates, or else its own cluster. Ignore predecessors and unrelated clusters."""
    latest = own
    for candidate in candidates:
        if latest[-1] in candidate:
            latest = candidate
    for candidate in candidates:
        if candidate[0] in latest and candidate[-1] not in latest:
            raise TwoSuccessorsError(
                f"clusters {latest[-1]} and {candidate[-1]} are two successors of cluster {candidate[0]}; "
                "stop the nodes of one, and connect again"
            )
    return latest


class Binding:
    """Each call belongs to one binding, and ends with it. So no ID, cutoff, fence or timestamp of a cluster reaches its successor."""

    def __init__(self, ancestry: Ancestry) -> None:
        self.ancestry, self.cluster_id = ancestry, ancestry[-1]
        self.end_cause: ClusterReplacedError | None = None
        # The highest version that a node of the cluster has reported.
        self.cluster_version = 0
        # The highest commit or read timestamp of any response.
        self.highest_timestamp, self._timestamp_lock = 0, threading.Lock()
        # The unfinished ones. Each operation on the set is atomic.
        self.feed_starts: set[FeedStart] = set()

    def observe_timestamp(self, timestamp: int) -> None:
        with self._timestamp_lock:
            self.highest_timestamp = max(self.highest_timestamp, timestamp)

    def observe_response(self, response: Message) -> None:
        match response:
            case purges_pb2.ListPurgesResponse(purges=receipts):
                for receipt in receipts:
                    self.observe_response(receipt)
            case purges_pb2.Purge(state=purges_pb2.PURGE_STATE_GIVEN_UP):
                pass  # It may have committed only on a predecessor, and a cluster refuses a future timestamp that it has not issued.
            case _:
                self.observe_timestamp(max(getattr(response, name, 0) for name in ("commit_timestamp", "read_timestamp")))

    def check_current(self) -> None:
        if self.end_cause is not None:
            raise type(self.end_cause)(*self.end_cause.args)
