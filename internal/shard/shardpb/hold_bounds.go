package shardpb

import (
	"bytes"
	"slices"
)

// HasHoldBounds reports whether each of keys is a bound of one of the policy's holds. policy may be nil.
func (policy *GCPolicy) HasHoldBounds(keys [][]byte) bool {
	for _, key := range keys {
		if !slices.ContainsFunc(policy.GetHolds(), func(record *HoldRecord) bool {
			return bytes.Equal(record.Hold.Span.Start, key) || bytes.Equal(record.Hold.Span.End, key)
		}) {
			return false
		}
	}
	return true
}
