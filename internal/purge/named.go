package purge

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
)

// maxNamedAttemptCount bounds the aborts and lost races in one call of WriteNamed.
const maxNamedAttemptCount = 10

// errClaimChanged restarts a named write from the directory's rows.
var errClaimChanged = errors.New("the claim has changed")

// WriteNamed applies a validated write that has a purge name, or returns the result of the first
// write with that name.
//
// The first caller stores a claim with its cutoff and a request ID. Every caller sends the write with
// those, so the home shard applies it once, and a rerun after a crash removes nothing newer. Once the
// receipt is published, it gives the answer.
func (catalog *Catalog) WriteNamed(ctx context.Context, write *pb.WriteRequest) (*pb.WriteResponse, error) {
	named := &namedWrite{catalog: catalog, write: write, name: write.Purge.Name, spans: mergeSpans(write.RangeDeletes)}
	named.proposed = &purgepb.Claim{Fingerprint: named.computeFingerprint(), Cutoff: write.Cutoff, Id: deriveRequestID(write.Id)}
	if write.Cutoff == 0 {
		response, err := catalog.ServeData(ctx, &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: write.RangeDeletes}})
		if err != nil {
			return nil, err
		}
		named.proposed.Cutoff = response.GetTimestamp.Timestamp
	}
	for range maxNamedAttemptCount {
		if response, err := named.runAttempt(ctx); !errors.Is(err, errClaimChanged) {
			return response, err
		}
	}
	return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the purge named %q was aborted or contended %d times", named.name, maxNamedAttemptCount)
}

type namedWrite struct {
	catalog *Catalog
	write   *pb.WriteRequest
	name    string
	spans   []*pb.Span
	// proposed is the claim that this call stores if there is none.
	proposed *purgepb.Claim
}

// deriveRequestID returns an ID with a client of its own, so that the caller's later requests do not
// evict its result. Every attempt of the caller's request derives the same one.
func deriveRequestID(id *pb.RequestId) *pb.RequestId {
	if id == nil {
		return &pb.RequestId{ClientId: rand.Uint64() | 1, Sequence: 1, Timestamp: uint64(hlc.FromTime(time.Now()))}
	}
	hash := sha256.Sum256(mustMarshal(id))
	return &pb.RequestId{ClientId: binary.LittleEndian.Uint64(hash[:]) | 1, Sequence: 1, Timestamp: id.Timestamp}
}

// computeFingerprint ignores the cutoff, which a rerun fixes anew, and the order of operations.
func (named *namedWrite) computeFingerprint() []byte {
	mutations := slices.SortedFunc(slices.Values(named.write.Mutations), func(left, right *pb.Mutation) int { return bytes.Compare(left.Key, right.Key) })
	hash := sha256.Sum256(mustMarshal(&pb.WriteRequest{RangeDeletes: named.spans, Mutations: mutations, Precondition: named.write.Precondition}))
	return hash[:]
}

func (named *namedWrite) runAttempt(ctx context.Context) (*pb.WriteResponse, error) {
	// The claim is read first: it expires before the receipt, so one of the two is found.
	claim := new(purgepb.Claim)
	row, err := named.catalog.getRow(ctx, claimPrefix+named.name)
	if err == nil {
		err = claim.UnmarshalVT(row.GetValue())
	}
	if err != nil {
		return nil, err
	}
	first, err := named.catalog.FindByName(ctx, named.name)
	if err != nil {
		return nil, err
	}
	isSameSpan := func(left, right *pb.Span) bool { return left.GetKeySpan().Equal(right.GetKeySpan()) }
	if row != nil && !bytes.Equal(claim.Fingerprint, named.proposed.Fingerprint) || first != nil && !slices.EqualFunc(first.Spans, named.spans, isSameSpan) {
		return nil, newInvalidError("the purge name %q already belongs to a write with other spans or operations; choose another name", named.name)
	}
	if first != nil {
		return &pb.WriteResponse{CommitTimestamp: first.CommitTimestamp, Cutoff: first.Cutoff, PurgeId: first.Id}, nil
	}
	version := row.GetTimestamp()
	if row == nil {
		claim = named.proposed
		if version, err = named.replaceClaim(ctx, 0, claim); err != nil {
			return nil, err
		}
	}
	response, err := named.catalog.ServeData(ctx, &pb.Request{Write: copyWrite(named.write, claim.Id, 0, claim.Cutoff)})
	if failure, isFailure := errors.AsType[*pb.Error](err); isFailure {
		return nil, named.handleFailure(ctx, failure, claim, version, row == nil)
	}
	return response.GetWrite(), err
}

// handleFailure updates the claim with the given version after its write failed, and returns the attempt's error.
func (named *namedWrite) handleFailure(ctx context.Context, failure *pb.Error, claim *purgepb.Claim, version uint64, isOwnClaim bool) error {
	isExpired := failure.Code == pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED
	switch {
	case failure.Code == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, failure.Code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT && isOwnClaim:
		// Nothing was applied, so the name is free again. A claim that remains only repeats the failure.
		_, _ = named.replaceClaim(ctx, version, nil)
	case isExpired && len(named.write.Mutations) > 0:
		return pb.NewError(failure.Code, "the write named %q began at %s and has no receipt; its puts and deletes are not repeated, because they may have been applied; choose another name",
			named.name, formatTime(hlc.Timestamp(claim.Id.Timestamp)))
	case isExpired, failure.Code == pb.ErrorCode_ERROR_CODE_ABORTED:
		// An expired attempt may have been applied, but repeating range deletes with their cutoff changes nothing.
		renewed := &purgepb.Claim{Fingerprint: claim.Fingerprint, Cutoff: claim.Cutoff, Id: deriveRequestID(nil)}
		if _, err := named.replaceClaim(ctx, version, renewed); err != nil {
			return err
		}
		return errClaimChanged
	}
	return failure
}

// replaceClaim stores claim, or deletes the row if it is nil, provided that the row has the given
// version (zero for absent). It returns the new version.
func (named *namedWrite) replaceClaim(ctx context.Context, version uint64, claim *purgepb.Claim) (uint64, error) {
	key := []byte(claimPrefix + named.name)
	response, err := named.catalog.ServeDirectory(ctx, &pb.Request{Write: &pb.WriteRequest{
		Mutations:    []*pb.Mutation{{Key: key, Value: mustMarshal(claim), Delete: claim == nil}},
		Precondition: &pb.Precondition{Key: key, IfTimestamp: version, IfAbsent: version == 0},
	}})
	if failure, isFailure := errors.AsType[*pb.Error](err); isFailure {
		if failure.Code == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			return 0, errClaimChanged
		}
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "a named purge needs the directory: %s", failure.Message)
	}
	return response.GetWrite().GetCommitTimestamp(), err
}
