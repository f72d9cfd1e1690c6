package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/importer"
)

// The exit codes, as documented in docs/cli.md.
const (
	exitSuccess            = 0
	exitFailure            = 1
	exitInvalidInput       = 2
	exitUnavailable        = 3
	exitOutcomeUnknown     = 4
	exitPreconditionFailed = 5
	exitPermissionDenied   = 6
	exitCheckFailed        = 7
	exitCutoffTimeout      = 8
	exitSealed             = 9
)

// exitError is an error that selects the exit code.
type exitError struct {
	error
	code int
}

func (err exitError) Unwrap() error { return err.error }

func newExitError(code int, format string, arguments ...any) error {
	return exitError{fmt.Errorf(format, arguments...), code}
}

// newInputError reports a bad flag, argument or input file.
func newInputError(format string, arguments ...any) error {
	return newExitError(exitInvalidInput, format, arguments...)
}

var exitCodeByErrorCode = map[pb.ErrorCode]int{
	pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:    exitInvalidInput,
	pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:  exitInvalidInput,
	pb.ErrorCode_ERROR_CODE_NOT_LEADER:          exitUnavailable,
	pb.ErrorCode_ERROR_CODE_WRONG_SHARD:         exitUnavailable,
	pb.ErrorCode_ERROR_CODE_UNAVAILABLE:         exitUnavailable,
	pb.ErrorCode_ERROR_CODE_OVERLOADED:          exitUnavailable,
	pb.ErrorCode_ERROR_CODE_ABORTED:             exitUnavailable,
	pb.ErrorCode_ERROR_CODE_CONFLICT:            exitUnavailable,
	pb.ErrorCode_ERROR_CODE_DISK_FULL:           exitUnavailable,
	pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:     exitOutcomeUnknown,
	pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED:     exitOutcomeUnknown,
	pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED: exitPreconditionFailed,
	pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED:   exitPermissionDenied,
	pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT:      exitCutoffTimeout,
	pb.ErrorCode_ERROR_CODE_SEALED:              exitSealed,
}

var exitCodeByStatusCode = map[codes.Code]int{
	codes.InvalidArgument:   exitInvalidInput,
	codes.OutOfRange:        exitInvalidInput,
	codes.Unavailable:       exitUnavailable,
	codes.DeadlineExceeded:  exitUnavailable,
	codes.ResourceExhausted: exitUnavailable,
	codes.PermissionDenied:  exitPermissionDenied,
	codes.Unauthenticated:   exitPermissionDenied,
}

func getExitCode(err error) int {
	code := exitCodeByStatusCode[status.Code(err)]
	if _, found := errors.AsType[*importer.IncompleteUndoError](err); found {
		code = exitOutcomeUnknown
	} else if exit, found := errors.AsType[exitError](err); found {
		code = exit.code
	} else if errors.Is(err, client.ErrClusterReplaced) {
		code = exitOutcomeUnknown
	} else if failure, found := errors.AsType[*pb.Error](err); found {
		code = exitCodeByErrorCode[failure.Code]
	} else if failure, found := errors.AsType[*client.Error](err); found {
		code = exitCodeByErrorCode[failure.Code]
	} else if errors.Is(err, context.DeadlineExceeded) {
		code = exitUnavailable
	}
	return max(code, exitFailure)
}

// describeError returns the error's text, without the prefix that gRPC adds to a server's message.
func describeError(err error) string {
	type statusError interface {
		error
		GRPCStatus() *status.Status
	}
	if failure, found := errors.AsType[statusError](err); found {
		return strings.Replace(err.Error(), failure.Error(), failure.GRPCStatus().Message(), 1)
	}
	return err.Error()
}
