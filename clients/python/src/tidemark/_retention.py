"""Retention policies."""

from dataclasses import dataclass
from datetime import timedelta
from types import EllipsisType

from tidemark._errors import InvalidArgumentError
from tidemark._types import Span, check_text, check_type, decode_span, encode_span
from tidemark.proto import retention_pb2

KEEP_FOREVER = timedelta.max
"""Exempts a span from the retention policies around it."""


@dataclass(frozen=True)
class RetentionPolicy:
    """Removes the rows of span that are older than keep, except where an inner policy applies. Each change has a new id."""

    id: str
    span: Span
    keep: timedelta
    timestamp: int


def decode_policy(policy: retention_pb2.RetentionPolicy) -> RetentionPolicy:
    return RetentionPolicy(policy.id, decode_span(policy.span), timedelta(seconds=policy.keep_seconds) or KEEP_FOREVER, policy.timestamp)


def create_retention_request(
    span: Span, allow_large: bool, refuse_shortening: bool, if_policy_id: str | EllipsisType
) -> retention_pb2.ChangeRetentionRequest:
    return retention_pb2.ChangeRetentionRequest(
        span=encode_span(span),
        allow_large=check_type("allow_large", allow_large, bool),
        refuses_shortening=check_type("refuse_shortening", refuse_shortening, bool),
        if_policy_id="" if if_policy_id is ... else check_text("if_policy_id", if_policy_id),
    )


def encode_keep(keep: timedelta) -> int:
    """Return keep in seconds, or zero for KEEP_FOREVER."""
    if check_type("keep", keep, timedelta) == KEEP_FOREVER:
        return 0
    if keep <= timedelta(0) or keep.microseconds:
        raise InvalidArgumentError(f"keep is {keep!r}, expected a positive whole number of seconds, or KEEP_FOREVER")
    return keep // timedelta(seconds=1)
