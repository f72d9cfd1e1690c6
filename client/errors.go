package client

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// The kinds of failure, for errors.Is. A write whose error does not match ErrOutcomeUnknown was
// not applied and never will be.
var (
	// ErrOutcomeUnknown means that the write is applied wholly or not at all, possibly later.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrInvalidArgument means that the call breaks a limit.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrPreconditionFailed means that the batch's precondition did not hold.
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrSealed means that the batch puts a key of a sealed span.
	ErrSealed = errors.New("sealed")
	// ErrBelowGCThreshold means that the read timestamp is older than the retained history.
	ErrBelowGCThreshold = errors.New("read timestamp below the GC threshold")
	// ErrUnavailable means that no replica served the call before it ended.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverloaded means that a queue of the client or the cluster is full.
	ErrOverloaded = errors.New("overloaded")
	// ErrDiskFull means that the shard refuses puts until space is reclaimed.
	ErrDiskFull = errors.New("disk full")
	// ErrPermissionDenied means that the caller may not access the keys.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrCutoffTimeout means that the default cutoff was not fixed within Options.CutoffTimeout. A new
	// call has a later cutoff, so only the application can decide to make one.
	ErrCutoffTimeout = errors.New("cutoff timeout")
	// ErrClosed means that Close ended the call.
	ErrClosed = errors.New("client is closed")
	// ErrClusterReplaced means that a recovery founded a successor of the call's cluster, which may lack that cluster's last writes.
	// The error of a write also matches ErrOutcomeUnknown, and that of a read ErrUnavailable.
	ErrClusterReplaced = errors.New("a recovery has replaced the cluster")
	// ErrTwoSuccessors means that two recoveries have continued one cluster. Every further call of the Client fails.
	ErrTwoSuccessors = fmt.Errorf("%w twice", ErrClusterReplaced)
)

var errorKinds = map[pb.ErrorCode]error{
	pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:     ErrOutcomeUnknown,
	pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:    ErrInvalidArgument,
	pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED:     ErrOutcomeUnknown,
	pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED: ErrPreconditionFailed,
	pb.ErrorCode_ERROR_CODE_SEALED:              ErrSealed,
	pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:  ErrBelowGCThreshold,
	pb.ErrorCode_ERROR_CODE_UNAVAILABLE:         ErrUnavailable,
	pb.ErrorCode_ERROR_CODE_ABORTED:             ErrUnavailable,
	pb.ErrorCode_ERROR_CODE_OVERLOADED:          ErrOverloaded,
	pb.ErrorCode_ERROR_CODE_DISK_FULL:           ErrDiskFull,
	pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED:   ErrPermissionDenied,
	pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT:      ErrCutoffTimeout,
}

// Error is the type of every error that a Client returns. It matches its kind in errors.Is, and
// also context.Canceled, context.DeadlineExceeded, ErrClosed or ErrClusterReplaced if one of those ended the call.
type Error struct {
	Code    pb.ErrorCode
	Message string
	// Timestamp is the threshold for ErrBelowGCThreshold. For ErrPreconditionFailed it is the
	// timestamp of the key's visible version, or zero if the key is absent.
	Timestamp Timestamp
	// For ErrPreconditionFailed, PreconditionIndex counts the batch's preconditions before a failed one. If an add has failed
	// instead, AddPosition is its position among the puts, deletes and adds, from 1.
	PreconditionIndex, AddPosition int
	cause                          error
}

// Error returns the message, after the cause that ended the retries.
func (failure *Error) Error() string {
	if failure.cause != nil {
		return fmt.Sprintf("%v: %s", failure.cause, failure.Message)
	}
	return failure.Message
}

// Is reports whether target is the error's kind.
func (failure *Error) Is(target error) bool { return target == errorKinds[failure.Code] }

// Unwrap returns the cause that ended the retries, or nil.
func (failure *Error) Unwrap() error { return failure.cause }

func newError(code pb.ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func convertError(failure *pb.Error, cause error) *Error {
	return &Error{
		Code: failure.Code, Message: failure.Message, Timestamp: Timestamp(failure.Timestamp), cause: cause,
		PreconditionIndex: int(failure.PreconditionIndex), AddPosition: int(failure.AddPosition),
	}
}

// isDenied reports whether a gRPC error refuses the caller's identity.
func isDenied(err error) bool {
	code := status.Code(err)
	return code == codes.PermissionDenied || code == codes.Unauthenticated
}
