package shardpb

import (
	"bytes"
	"slices"
)

// ListBounds returns the bounds of the policy's holds and load jobs, in no order. policy may be nil.
func (policy *GCPolicy) ListBounds() (bounds [][]byte) {
	for _, record := range policy.GetHolds() {
		bounds = append(bounds, record.Hold.Span.GetStart(), record.Hold.Span.GetEnd())
	}
	for _, job := range policy.GetLoadJobs() {
		bounds = append(bounds, job.Span.GetStart(), job.Span.GetEnd())
	}
	return bounds
}

// HasHoldBounds reports whether each of keys is a bound of one of the policy's holds or load jobs. policy may be nil.
func (policy *GCPolicy) HasHoldBounds(keys [][]byte) bool {
	bounds := policy.ListBounds()
	for _, key := range keys {
		if !slices.ContainsFunc(bounds, func(bound []byte) bool { return bytes.Equal(bound, key) }) {
			return false
		}
	}
	return true
}
