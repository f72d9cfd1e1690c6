// Package retentionset holds the retention policies that overlap one shard.
package retentionset

import (
	"bytes"
	"cmp"
	"math/bits"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// A row is removed within a tenth of its retention after it is due, clamped to these limits.
const (
	MinLag = 10 * time.Second
	maxLag = 24 * time.Hour
)

// ClassCount is the number of lag classes. A policy of class c permits a lag of at least MinLag << c.
const ClassCount = 14

// Policy governs the keys of its span that no inner policy has. Two policies are nested or disjoint.
type Policy struct {
	// Span has the policy's own bounds, which may lie outside the shard.
	keyspan.Span
	// Keep is zero if rows are kept forever.
	Keep time.Duration
	// Timestamp is the commit timestamp of the change. It is zero only in the zero Policy, which stands for none.
	Timestamp hlc.Timestamp
	// AuthorHash identifies the user who set the policy, or is zero. Its shards may differ in it, and ToProto omits it.
	AuthorHash uint64
}

// GetID returns the policy's ID, which is empty for the zero Policy.
func (policy Policy) GetID() string {
	if policy.Timestamp == 0 {
		return ""
	}
	return pb.MakePolicyID(policy.Span, policy.Timestamp)
}

// GetClass returns the lag class of a policy whose Keep is not zero.
func (policy Policy) GetClass() int {
	return bits.Len64(uint64(min(max(policy.Keep/10, MinLag), maxLag)/MinLag)) - 1
}

// ToProto returns the policy as the API reports it. The result shares memory with policy.
func (policy Policy) ToProto() *pb.RetentionPolicy {
	return &pb.RetentionPolicy{
		Id: policy.GetID(), Span: pb.NewSpan(policy.Span), KeepSeconds: uint64(policy.Keep / time.Second), Timestamp: uint64(policy.Timestamp),
	}
}

// ConvertPolicy reverses ToProto.
func ConvertPolicy(policy *pb.RetentionPolicy) Policy {
	return Policy{Span: policy.Span.GetKeySpan(), Keep: time.Duration(policy.KeepSeconds) * time.Second, Timestamp: hlc.Timestamp(policy.Timestamp)}
}

// CompareSpans orders spans by their start, and then the outer one first.
func CompareSpans(left, right keyspan.Span) int {
	if order := bytes.Compare(left.Start, right.Start); order != 0 {
		return order
	}
	if left.IsUnbounded() || right.IsUnbounded() {
		return cmp.Compare(len(left.End), len(right.End))
	}
	return bytes.Compare(right.End, left.End)
}

// IsShorter reports whether keep removes a row earlier than other does. Zero means forever.
func IsShorter(keep, other time.Duration) bool { return keep != 0 && (other == 0 || keep < other) }
