package shard

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Fingerprint tells a retry from another write with the same request ID. It ignores the order of
// operations, and the cutoff, which a server fixes anew for each attempt. A zero hash matches any.
type Fingerprint struct {
	OperationHash, ValueHash uint32
}

// ComputeFingerprint returns the fingerprint of request.
func ComputeFingerprint(request *pb.WriteRequest) Fingerprint {
	var sums fingerprintSums
	for _, next := range request.Mutations {
		sums.addMutation(mutation{key: next.Key, value: next.Value, isDelete: next.Delete})
		if next.Computation != nil { // A delta is a value.
			sums.operations += hashOperation('x', xxhash.Sum64(next.Key), 0)
			sums.values += hashOperation('x', xxhash.Sum64(next.Key), xxhash.Sum64(shardpb.MustMarshal(next.Computation)))
		}
	}
	for index, precondition := range request.Preconditions {
		sums.operations += hashOperation('C', xxhash.Sum64(precondition.Key)+uint64(index), precondition.IfTimestamp)
	}
	spans := make([]keyspan.Span, len(request.RangeDeletes))
	for index, span := range request.RangeDeletes {
		spans[index] = span.GetKeySpan()
	}
	for _, span := range keyspan.Merge(spans) {
		sums.operations += hashOperation('r', xxhash.Sum64(span.Start), xxhash.Sum64(span.End))
	}
	if precondition := request.Precondition; precondition != nil {
		sums.operations += hashOperation('c', xxhash.Sum64(precondition.Key), precondition.IfTimestamp)
	}
	if match := request.Precondition.GetIfNotPurged(); match != nil {
		sums.operations += hashOperation('m', match.VersionTimestamp, match.CommittedAfter)
		if match.IncludesPointDeletes {
			sums.operations += hashOperation('i', 0, 0)
		}
		if match.RequiresHistory {
			sums.operations += hashOperation('h', 0, 0)
		}
		if match.IncludesUndos {
			sums.operations += hashOperation('u', 0, 0)
		}
		if match.CheckedThrough != 0 {
			sums.operations += hashOperation('k', match.CheckedThrough, 0)
		}
	}
	if source := request.Precondition.GetSourceTimestamp(); source != 0 {
		sums.operations += hashOperation('t', source, 0)
	}
	if request.Purge.GetSeal() {
		sums.operations += hashOperation('s', 0, 0)
	}
	if change := request.SealChange; change != nil { // Its node derives the ID from the rest of the change.
		sums.operations += hashOperation('S', xxhash.Sum64(change.Span.GetStart()), xxhash.Sum64(change.Span.GetEnd()))
	}
	if name := request.Purge.GetName(); name != "" {
		sums.operations += hashOperation('n', xxhash.Sum64String(name), 0)
	}
	return sums.getFingerprint()
}

func (fingerprint Fingerprint) matchesFingerprint(other Fingerprint) bool {
	matchesHash := func(left, right uint32) bool { return left == right || left == 0 || right == 0 }
	return matchesHash(fingerprint.OperationHash, other.OperationHash) && matchesHash(fingerprint.ValueHash, other.ValueHash)
}

// fingerprintSums holds sums of hashes, which do not depend on the order of their terms.
type fingerprintSums struct {
	operations, values uint64
}

func (sums *fingerprintSums) addMutation(added mutation) {
	keyHash := xxhash.Sum64(added.key)
	if added.isDelete {
		sums.operations += hashOperation('d', keyHash, 0)
		return
	}
	sums.operations += keyHash
	sums.values += hashOperation('p', keyHash, xxhash.Sum64(added.value))
}

func (sums *fingerprintSums) getFingerprint() Fingerprint {
	return Fingerprint{OperationHash: max(uint32(sums.operations), 1), ValueHash: max(uint32(sums.values), 1)}
}

func hashOperation(kind byte, first, second uint64) uint64 {
	encoded := [17]byte{16: kind}
	binary.LittleEndian.PutUint64(encoded[0:], first)
	binary.LittleEndian.PutUint64(encoded[8:], second)
	return xxhash.Sum64(encoded[:])
}
