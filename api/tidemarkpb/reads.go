package tidemarkpb

import (
	"fmt"
	"math"
)

// The limits of a multi-get. MaxMultiGetBytes counts the encoded rows of its response.
const (
	MaxMultiGetKeyCount = 1000
	MaxMultiGetBytes    = 16 << 20
)

// Validate returns an INVALID_ARGUMENT error if the multi-get breaks a limit, or nil.
func (request *MultiGetRequest) Validate() *Error {
	if keyCount := len(request.Keys); keyCount == 0 || keyCount > MaxMultiGetKeyCount {
		return NewInvalidError("keys has %d elements, expected 1 to %d", keyCount, MaxMultiGetKeyCount)
	}
	for index, key := range request.Keys {
		if validateKey("keys", key) != nil {
			return validateKey(fmt.Sprintf("keys[%d]", index), key)
		}
	}
	return validateTimestamp("read_timestamp", request.ReadTimestamp)
}

// GetRowLimit returns the most rows that the page may return or count.
func (request *ScanRequest) GetRowLimit() uint32 {
	switch {
	case request.Limit != 0:
		return request.Limit
	case request.CountOnly:
		return math.MaxInt32
	}
	return DefaultPageRows
}
