"""The exceptions of the client."""


class TidemarkError(Exception):
    """The base class. A write that raises any subclass but OutcomeUnknownError was not applied, and never will be."""

    timestamp: int | None = None
    """The threshold of BelowGCThresholdError, or the key's timestamp of PreconditionFailedError."""
    precondition_index: int | None = None
    """The index of one failed precondition of a batch. None for an add that would overflow or has found no counter."""
    cutoff: int | None = None
    """The cutoff of a failed range delete, if it was fixed. Pass it as cutoff to repeat the same delete."""


class InvalidArgumentError(TidemarkError, ValueError):
    """An argument has the wrong type, is empty or exceeds a limit."""


class OutcomeUnknownError(TidemarkError):
    """The write is applied wholly or not at all, possibly later."""


class PreconditionFailedError(TidemarkError):
    """A precondition did not hold, or an add failed."""


class SealedError(TidemarkError):
    """The batch puts a key of a sealed span."""


class BelowGCThresholdError(TidemarkError):
    """The read timestamp is older than the retained history."""


class CutoffTimeoutError(TidemarkError):
    """The default cutoff was not fixed in time. A new call also covers the rows that were written since."""


class UnavailableError(TidemarkError):
    """No node served the call before its timeout."""


class UnfinishedChangeError(OutcomeUnknownError, UnavailableError):
    """A change of a seal, hold or retention policy reached its timeout, and may have been applied."""


class ClusterReplacedError(OutcomeUnknownError, UnavailableError):
    """A recovery founded a successor of the call's cluster, which may lack that cluster's last writes. Later calls go to the successor."""


class TwoSuccessorsError(ClusterReplacedError):
    """Two recoveries have continued one cluster. Every further call of the client fails."""


class OverloadedError(TidemarkError):
    """A queue of the cluster stayed full until the timeout."""


class DiskFullError(TidemarkError):
    """The shard refuses puts until space is reclaimed."""


class PermissionDeniedError(TidemarkError):
    """The caller's roles do not permit the call."""


class NotFoundError(TidemarkError):
    """No receipt or hold has the ID or name."""


class ClosedError(TidemarkError):
    """The client is closed, or the process was forked while a client was open."""
