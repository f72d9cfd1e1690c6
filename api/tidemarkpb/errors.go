package tidemarkpb

import "fmt"

// NewError returns an Error with a formatted message.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements the error interface.
func (failure *Error) Error() string { return failure.GetMessage() }

// NewInvalidError is NewError with the code INVALID_ARGUMENT.
func NewInvalidError(format string, arguments ...any) *Error {
	return NewError(ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}
