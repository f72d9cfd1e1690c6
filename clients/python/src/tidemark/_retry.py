"""Request IDs, the classification of failed attempts, and backoff."""

import random
import secrets
import threading
import time
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from tidemark import _errors
from tidemark._binding import Binding
from tidemark._feed_start import FeedStart
from tidemark._session import SessionToken
from tidemark.proto import kv_pb2, purges_pb2, retention_pb2

# The fenced changes. Those of a span also have a request ID.
SpanChange = purges_pb2.SealRequest | retention_pb2.ChangeRetentionRequest
HoldChange = purges_pb2.CreateHoldRequest | purges_pb2.ReleaseHoldRequest

_FINAL_ERRORS: dict[int, type[_errors.TidemarkError]] = {
    kv_pb2.ERROR_CODE_INVALID_ARGUMENT: _errors.InvalidArgumentError,
    kv_pb2.ERROR_CODE_PRECONDITION_FAILED: _errors.PreconditionFailedError,
    kv_pb2.ERROR_CODE_SEALED: _errors.SealedError,
    kv_pb2.ERROR_CODE_BELOW_GC_THRESHOLD: _errors.BelowGCThresholdError,
    kv_pb2.ERROR_CODE_REQUEST_EXPIRED: _errors.OutcomeUnknownError,
    kv_pb2.ERROR_CODE_DISK_FULL: _errors.DiskFullError,
    kv_pb2.ERROR_CODE_PERMISSION_DENIED: _errors.PermissionDeniedError,
    kv_pb2.ERROR_CODE_CUTOFF_TIMEOUT: _errors.CutoffTimeoutError,
}
_RECORDED_CODES = (
    kv_pb2.ERROR_CODE_PRECONDITION_FAILED,
    kv_pb2.ERROR_CODE_SEALED,
    kv_pb2.ERROR_CODE_ABORTED,
    kv_pb2.ERROR_CODE_STALE_FENCE,
)
CLUSTER_MISMATCH = "the address belongs to cluster"
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 0.005, 0.5


class AttemptError(Exception):
    """One failed attempt. An attempt without a response has the code OUTCOME_UNKNOWN."""

    def __init__(self, code: int, message: str, timestamp: int = 0) -> None:
        super().__init__(message)
        self.code = code
        self.timestamp = timestamp
        self.is_final = code in _FINAL_ERRORS
        self.precondition_index: int | None = None
        self.read_timestamp = 0

    @classmethod
    def from_message(cls, message: kv_pb2.Error) -> "AttemptError":
        failure = cls(message.code, message.message, message.timestamp)
        failure.read_timestamp = message.read_timestamp
        if message.code == kv_pb2.ERROR_CODE_PRECONDITION_FAILED and not message.add_position:
            failure.precondition_index = message.precondition_index
        return failure

    def to_public_error(self) -> _errors.TidemarkError:
        default = _errors.OverloadedError if self.code == kv_pb2.ERROR_CODE_OVERLOADED else _errors.UnavailableError
        error = _FINAL_ERRORS.get(self.code, default)(str(self))
        error.timestamp, error.precondition_index = self.timestamp or None, self.precondition_index
        return error


class Retry:
    """The retry state of one call."""

    def __init__(self, timeout: float, binding: Binding, feed_starts: Sequence[FeedStart] = (), token: SessionToken | None = None) -> None:
        self.binding, self.feed_starts, self.token = binding, feed_starts, token
        self.may_have_applied = False
        self.has_retryable_failure = False
        # Set after a failure that can follow the claim of a purge's name.
        self.may_have_claimed = False
        self._deadline = time.monotonic() + timeout
        self._backoff = _MIN_BACKOFF_SECONDS

    def get_remaining_seconds(self) -> float:
        return max(self._deadline - time.monotonic(), 0)

    def wait_after_failure(self, failure: AttemptError) -> None:
        """Return when the next attempt is due. Raise the failure if it is final, or if the deadline comes first."""
        if failure.code == kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN:
            self.may_have_applied = True
        elif failure.code in _RECORDED_CODES:
            # The cluster records these results under the request ID, so they hold for every attempt.
            self.may_have_applied = False
        # STALE_FENCE shows that its attempt has not applied.
        self.has_retryable_failure |= not failure.is_final and failure.code != kv_pb2.ERROR_CODE_STALE_FENCE
        self.may_have_claimed |= not failure.is_final and failure.code != kv_pb2.ERROR_CODE_OVERLOADED
        delay = random.uniform(self._backoff / 2, self._backoff)
        if failure.is_final or self.get_remaining_seconds() <= 2 * delay:
            raise failure.to_public_error() from None
        time.sleep(delay)
        self._backoff = min(2 * self._backoff, _MAX_BACKOFF_SECONDS)


class Sequencer:
    """Assigns request IDs. Thread-safe."""

    def __init__(self) -> None:
        self._client_id = secrets.randbelow(2**64 - 1) + 1
        self._lock = threading.Lock()
        self._last_sequence = 0
        self._unanswered: OrderedDict[int, None] = OrderedDict()

    @contextmanager
    def assign_id(self, request: kv_pb2.WriteRequest) -> Iterator[None]:
        """Give request a new ID, whose result the cluster keeps until the context ends."""
        with self._lock:
            sequence = self._last_sequence = self._last_sequence + 1
            self._unanswered[sequence] = None
            request.lowest_unanswered_sequence = next(iter(self._unanswered))
            request.id.CopyFrom(kv_pb2.RequestId(client_id=self._client_id, sequence=sequence, timestamp=time.time_ns()))
        try:
            yield
        finally:
            with self._lock:
                del self._unanswered[sequence]
