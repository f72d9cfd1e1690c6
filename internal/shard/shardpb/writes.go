// Package shardpb holds the replicated commands and the checkpoint metadata of a shard.
package shardpb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"strconv"

	"github.com/cespare/xxhash/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const typicalMutationCount = 8

// ConvertRequestID returns the comparable form of id.
func ConvertRequestID(id *pb.RequestId) tombstone.RequestID {
	return tombstone.RequestID{ClientID: id.GetClientId(), Sequence: id.GetSequence(), Timestamp: hlc.Timestamp(id.GetTimestamp())}
}

// IsSealing reports whether request, or a part of it, seals its spans when it commits. Its cutoff is then just below its
// commit timestamp. A purge with a seal that has a cutoff is from an older release, which logged the seal separately.
func IsSealing(request *pb.WriteRequest) bool {
	return request.GetPurge().GetSeal() && request.Cutoff == 0
}

// AddsSeals reports whether request, or a part of it, is a purge with a seal or the creation of one.
func AddsSeals(request *pb.WriteRequest) bool {
	return IsSealing(request) || request.GetSealChange() != nil && !request.SealChange.IsRemoval && request.SealChange.Retention == nil
}

// ChangesSeals reports whether request, or a part of it, seals or unseals ListSpans when it commits, or changes their retention.
func ChangesSeals(request *pb.WriteRequest) bool {
	return IsSealing(request) || request.GetSealChange() != nil
}

// ListSpans returns the spans that request purges, seals or unseals.
func ListSpans(request *pb.WriteRequest) []*pb.Span {
	if change := request.GetSealChange(); change != nil {
		return []*pb.Span{change.Span}
	}
	return request.GetRangeDeletes()
}

// NewEmptyPart returns what every part of request has: its ID and plan, and its cutoff or its seal and fence.
func NewEmptyPart(request *pb.WriteRequest) *pb.WriteRequest {
	part := &pb.WriteRequest{Id: request.GetId(), Cutoff: request.GetCutoff(), Plan: request.GetPlan()}
	if IsSealing(request) {
		part.Purge = &pb.PurgeOptions{Seal: true, SealName: request.Purge.SealName, Fence: request.Purge.Fence}
	}
	return part
}

// GetCommittedCutoff is GetPurgeCutoff for a write that has committed at commit. A purge with a seal, or
// without range deletes, has its cutoff just below commit.
func GetCommittedCutoff(request *pb.WriteRequest, commit hlc.Timestamp) hlc.Timestamp {
	if (IsSealing(request) || request.IsKeyPurge()) && commit != 0 {
		return commit - 1
	}
	return GetPurgeCutoff(request)
}

// ClipWrite returns the NewEmptyPart of request with its mutations, range deletes and change of seals in span,
// or nil if it has none there. The result shares memory with request.
func ClipWrite(request *pb.WriteRequest, span keyspan.Span) *pb.WriteRequest {
	part := NewEmptyPart(request)
	for _, mutation := range request.GetMutations() {
		if MayWriteIn(request, mutation, span) {
			if part.Mutations == nil {
				part.Mutations = make([]*pb.Mutation, 0, min(len(request.Mutations), typicalMutationCount))
			}
			part.Mutations = append(part.Mutations, mutation)
		}
	}
	for _, deleted := range request.GetRangeDeletes() {
		if clipped := deleted.GetKeySpan().Intersect(span); !clipped.IsEmpty() {
			part.RangeDeletes = append(part.RangeDeletes, pb.NewSpan(clipped))
		}
	}
	if change := request.GetSealChange(); change != nil {
		if clipped := change.Span.GetKeySpan().Intersect(span); !clipped.IsEmpty() {
			part.SealChange = &pb.SealChange{
				Span: pb.NewSpan(clipped), IsRemoval: change.IsRemoval, Fence: change.Fence, Name: change.Name, Retention: change.Retention,
			}
			if user := request.Purge.GetPrincipal(); user != "" && change.Retention != nil { // The author of the policy.
				part.Purge = &pb.PurgeOptions{Principal: user}
			}
		}
	}
	if len(part.Mutations)+len(part.RangeDeletes) == 0 && part.SealChange == nil {
		return nil
	}
	return part
}

// NewPrepare returns the Prepare of request for the shard that is believed to hold exactly span.
func NewPrepare(request *pb.WriteRequest, span keyspan.Span) *Prepare {
	return &Prepare{Part: ClipWrite(request, span), HomeKey: request.GetHomeKey(), Start: span.Start, End: span.End}
}

// GetRequestID returns the write's ID.
func (pending *PendingWrite) GetRequestID() tombstone.RequestID {
	return ConvertRequestID(pending.GetRequest().GetId())
}

// IsDecided reports whether the write has committed or aborted.
func (pending *PendingWrite) IsDecided() bool {
	return pending.GetCommitTimestamp() != 0 || pending.GetError() != nil
}

// NewResolve returns the Resolve of a decided write.
func (pending *PendingWrite) NewResolve() *Resolve {
	return &Resolve{
		Id: pending.Request.Id, CommitTimestamp: pending.CommitTimestamp, HomeKeyHash: HashHomeKey(pending.Request.GetHomeKey()),
		Counters: pending.Counters,
	}
}

// HashHomeKey returns the home_key_hash of a Resolve.
func HashHomeKey(key []byte) uint64 { return xxhash.Sum64(key) }

// GetWriteResponse returns the response of a committed write, or nil.
func (pending *PendingWrite) GetWriteResponse() *pb.WriteResponse {
	if pending.GetCommitTimestamp() == 0 {
		return nil
	}
	commit := hlc.Timestamp(pending.CommitTimestamp)
	return NewWriteResponse(pending.GetRequestID(), commit, GetCommittedCutoff(pending.Request, commit))
}

// GetRequestID returns the write's ID.
func (prepared *PreparedWrite) GetRequestID() tombstone.RequestID {
	return ConvertRequestID(prepared.GetPart().GetId())
}

// SortPart replaces the part by a copy whose mutations are in key order, derives StampedSpans, and returns prepared.
func (prepared *PreparedWrite) SortPart() *PreparedWrite {
	prepared.Part = ClipWrite(prepared.Part, keyspan.Span{})
	return prepared.SortOwnPart()
}

// SortOwnPart is SortPart for a result of ClipWrite that nothing else refers to.
func (prepared *PreparedWrite) SortOwnPart() *PreparedWrite {
	slices.SortFunc(prepared.Part.GetMutations(), func(left, right *pb.Mutation) int { return bytes.Compare(left.Key, right.Key) })
	prepared.StampedSpans = prepared.listStampedSpans()
	return prepared
}

func (prepared *PreparedWrite) listStampedSpans() []*pb.Span {
	var spans []keyspan.Span
	for _, mutation := range prepared.Part.GetMutations() {
		if !mutation.HasStampedKey() {
			continue
		}
		span := GetMutationSpan(prepared.Part, mutation)
		if prepared.CommitLimit != 0 {
			span.End = pb.SubstituteTimestamp(span.End, mutation.Computation.KeyTimestampOffset, prepared.CommitLimit)
		}
		spans = append(spans, span)
	}
	return pb.NewSpans(keyspan.Merge(spans))
}

// Overlaps reports whether the part, which SortPart has sorted, may write a key of span.
func (prepared *PreparedWrite) Overlaps(span keyspan.Span) bool {
	mutations := prepared.GetPart().GetMutations()
	index, _ := slices.BinarySearchFunc(mutations, span.Start, func(next *pb.Mutation, key []byte) int { return bytes.Compare(next.Key, key) })
	if index < len(mutations) && span.EndsAfter(mutations[index].Key) {
		return true
	}
	stamped := prepared.GetStampedSpans()
	index = sort.Search(len(stamped), func(index int) bool { return stamped[index].GetKeySpan().EndsAfter(span.Start) })
	if index < len(stamped) && stamped[index].GetKeySpan().Overlaps(span) {
		return true
	}
	for _, deleted := range prepared.GetPart().GetRangeDeletes() {
		if span.Overlaps(deleted.GetKeySpan()) {
			return true
		}
	}
	return false
}

// AddsTo reports whether the part, which SortPart has sorted, adds to the counter key.
func (prepared *PreparedWrite) AddsTo(key []byte) bool {
	mutations := prepared.GetPart().GetMutations()
	index, isFound := slices.BinarySearchFunc(mutations, key, func(next *pb.Mutation, key []byte) int { return bytes.Compare(next.Key, key) })
	return isFound && mutations[index].IsAdd()
}

// GetPurgeCutoff returns the cutoff of request, or zero if it has no range deletes.
func GetPurgeCutoff(request *pb.WriteRequest) hlc.Timestamp {
	if len(request.GetRangeDeletes()) == 0 {
		return 0
	}
	return hlc.Timestamp(request.Cutoff)
}

// NewWriteResponse returns the response of a committed write. cutoff is zero unless it is a purge.
func NewWriteResponse(id tombstone.RequestID, commit, cutoff hlc.Timestamp) *pb.WriteResponse {
	response := &pb.WriteResponse{CommitTimestamp: uint64(commit), Cutoff: uint64(cutoff)}
	if cutoff != 0 {
		response.PurgeId = MakePurgeID(id, commit)
	}
	return response
}

// GetLogTimestamp returns the timestamp of the command that added the receipt to its shard.
func (receipt *Receipt) GetLogTimestamp() uint64 {
	return max(receipt.CommitTimestamp, receipt.FinishTimestamp)
}

// GetPurgeID returns the ID under which the receipt is published.
func (receipt *Receipt) GetPurgeID() string {
	return MakePurgeID(ConvertRequestID(receipt.GetId()), hlc.Timestamp(receipt.GetCommitTimestamp()))
}

// ToPurge returns the receipt as the API reports it, without its state of erasure. The result shares memory with receipt.
func (receipt *Receipt) ToPurge() *pb.Purge {
	return &pb.Purge{
		Id: receipt.GetPurgeID(), Name: receipt.Name, Principal: receipt.Principal, Spans: receipt.Spans, Keys: receipt.Keys,
		Cutoff: receipt.Cutoff, CommitTimestamp: receipt.CommitTimestamp, ErasureDeadline: receipt.ErasureDeadline,
		RecoveryIds: receipt.RecoveryIds, PolicyId: receipt.PolicyId,
	}
}

// MakePurgeID returns the commit timestamp and a hash of id in hexadecimal, as in
// "18f3a9c2d4e5b607-1a2b3c4d". Purge IDs sort in commit order.
func MakePurgeID(id tombstone.RequestID, commit hlc.Timestamp) string {
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, 24), id.ClientID)
	encoded = binary.LittleEndian.AppendUint64(encoded, id.Sequence)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(id.Timestamp))
	return fmt.Sprintf("%016x-%08x", uint64(commit), crc32.ChecksumIEEE(encoded))
}

// ParsePurgeID returns the commit timestamp in purgeID, and whether purgeID is well formed.
func ParsePurgeID(purgeID string) (hlc.Timestamp, bool) {
	if len(purgeID) != 25 || purgeID[16] != '-' {
		return 0, false
	}
	commit, commitError := strconv.ParseUint(purgeID[:16], 16, 64)
	_, hashError := strconv.ParseUint(purgeID[17:], 16, 32)
	return hlc.Timestamp(commit), commitError == nil && hashError == nil
}
