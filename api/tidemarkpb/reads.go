package tidemarkpb

import (
	"cmp"
	"fmt"
	"math"
)

// The limits of a multi-get and a multi-scan. MaxMultiGetBytes counts the encoded rows of either response.
const (
	MaxMultiGetKeyCount   = 1000
	MaxMultiGetBytes      = 16 << 20
	MaxMultiScanSpanCount = 1000
	MaxMultiScanRowCount  = 100_000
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
	if request.Strict && request.Unordered {
		return NewInvalidError("strict and unordered are both set, expected at most one")
	}
	return validateTimestamp("read_timestamp", request.ReadTimestamp)
}

// Validate returns an INVALID_ARGUMENT error if the multi-scan breaks a limit, or nil.
func (request *MultiScanRequest) Validate() *Error {
	spanCount := len(request.Spans)
	if spanCount == 0 || spanCount > MaxMultiScanSpanCount {
		return NewInvalidError("spans has %d elements, expected 1 to %d", spanCount, MaxMultiScanSpanCount)
	} else if maxLimit := uint32(MaxMultiScanRowCount / spanCount); request.Limit == 0 || request.Limit > maxLimit {
		return NewInvalidError("limit is %d, expected 1 to %d for %d spans", request.Limit, maxLimit, spanCount)
	}
	return cmp.Or(validateSpans("spans", request.Spans), validateTimestamp("read_timestamp", request.ReadTimestamp))
}

// GetReadTimestamp returns the timestamp that a read names, or zero for a latest read or another operation.
func (request *Request) GetReadTimestamp() uint64 {
	return max(request.Get.GetReadTimestamp(), request.Scan.GetReadTimestamp(), request.MultiGet.GetReadTimestamp(), request.MultiScan.GetReadTimestamp())
}

// GetSession returns the option of a session read, or nil for any other request.
func (request *Request) GetSession() *SessionRead {
	return cmp.Or(request.Get.GetSession(), request.Scan.GetSession())
}

// validate accepts nil. The parameters are fields of the read.
func (session *SessionRead) validate(readTimestamp uint64, replicaNodeID uint32, isStrict bool) *Error {
	if session == nil {
		return nil
	}
	if readTimestamp != 0 || replicaNodeID != 0 || isStrict {
		return NewInvalidError("a session read has read_timestamp %d, replica_node_id %d and strict %t, expected none of them",
			readTimestamp, replicaNodeID, isStrict)
	}
	return validateTimestamp("session.min_timestamp", session.MinTimestamp)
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
