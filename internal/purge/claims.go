package purge

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// nameState is what the directory stores about a purge name.
type nameState struct {
	// claim is nil if the name is free, or only its receipt remains.
	claim *purgepb.Claim
	// claimVersion is the timestamp of the claim's row, or zero. A released name keeps its row, so no version repeats.
	claimVersion uint64
	receipt      *shardpb.Receipt
	// isGivenUp is set if a recovery may have given up the receipt's purge. claim is then not nil.
	isGivenUp bool
}

// deriveRequestID returns an ID with a client of its own, so that the caller's later requests do not
// evict its result. Every attempt of the caller's request derives the same one.
func (service *Service) deriveRequestID(id *pb.RequestId) *pb.RequestId {
	if options := &service.options; id == nil {
		return &pb.RequestId{ClientId: options.Random.Uint64() | 1, Sequence: 1, Timestamp: uint64(options.Clock.GetPhysicalTime())}
	}
	hash := sha256.Sum256(mustMarshal(id))
	return &pb.RequestId{ClientId: binary.LittleEndian.Uint64(hash[:]) | 1, Sequence: 1, Timestamp: id.Timestamp}
}

func isSameID(left, right *pb.RequestId) bool {
	return shardpb.ConvertRequestID(left) == shardpb.ConvertRequestID(right)
}

// computeClaimFingerprint ignores the cutoff, which a rerun fixes anew, the order of operations, and the values,
// whose erasure a claim outlives.
func computeClaimFingerprint(write *pb.WriteRequest) []byte {
	mutations := slices.SortedFunc(slices.Values(write.Mutations), func(left, right *pb.Mutation) int {
		return bytes.Compare(left.Key, right.Key)
	})
	for index, mutation := range mutations {
		mutations[index] = &pb.Mutation{Key: mutation.Key, Delete: mutation.Delete}
	}
	canonical := &pb.WriteRequest{RangeDeletes: mergeSpans(write.RangeDeletes), Mutations: mutations, Precondition: write.Precondition}
	if write.Purge.GetSeal() {
		canonical.Purge = &pb.PurgeOptions{Seal: true}
	}
	hash := sha256.Sum256(mustMarshal(canonical))
	return hash[:]
}

// readName sets nameState and calls done, or responds with a failure.
func (named *namedWrite) readName(done func()) {
	// The claim is read first: it is written before the receipt and expires with it, so one of the two is found.
	named.getRow(claimPrefix, func(row *pb.Row) {
		claim := new(purgepb.Claim)
		if named.respondIfFailed(convertDecodeError(claim.UnmarshalVT(row.GetValue()))) {
			return
		}
		if named.nameState = (nameState{claimVersion: row.GetTimestamp()}); claim.Id != nil {
			named.claim = claim
		}
		named.getRow(namePrefix, func(row *pb.Row) {
			if row == nil {
				named.checkLostRun(done)
				return
			}
			named.service.FindReceipt(string(row.Value), func(receipt *shardpb.Receipt, failure *pb.Error) {
				switch named.receipt = receipt; {
				case named.respondIfFailed(convertDirectoryFailure(failure)):
				case receipt == nil:
					done()
				default:
					named.checkReceipt(done)
				}
			})
		})
	})
}

func (named *namedWrite) getRow(prefix string, done func(*pb.Row)) {
	request := &pb.Request{Get: &pb.GetRequest{Key: []byte(prefix + named.name)}}
	named.service.options.Coordinator.ServeDirectory(request, func(response *pb.Response) {
		if !named.respondIfFailed(convertDirectoryFailure(response.Error)) {
			done(response.Get.Row)
		}
	})
}

// replaceClaim stores claim and calls done. If the row has changed since it was read, it starts another attempt instead.
func (named *namedWrite) replaceClaim(claim *purgepb.Claim, done func()) {
	key, options := []byte(claimPrefix+named.name), named.write.Purge
	mayAddRun := options.ClaimsOnly || options.Seal && slices.Contains(claim.RunIds, options.RunId)
	named.service.options.Coordinator.ServeDirectory(&pb.Request{Write: &pb.WriteRequest{
		Mutations:    []*pb.Mutation{{Key: key, Value: mustMarshal(claim)}},
		Precondition: &pb.Precondition{Key: key, IfTimestamp: named.claimVersion, IfAbsent: named.claimVersion == 0},
	}}, func(response *pb.Response) {
		if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			named.runAttempt()
		} else if response.Error != nil && mayAddRun { // A later attempt's refusal must not hide this one.
			named.respondIfFailed(pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "a named purge needs the directory: %s", response.Error.Message))
		} else if !named.respondIfFailed(convertDirectoryFailure(response.Error)) {
			named.claim, named.claimVersion = claim, response.Write.CommitTimestamp
			done()
		}
	})
}

// FindReceipt reads the receipt of a purge from the directory, with all of its spans and keys. It is nil unless all parts are stored.
func (service *Service) FindReceipt(purgeID string, done func(*shardpb.Receipt, *pb.Error)) {
	var receipt *shardpb.Receipt
	var readPage func(*pb.Span)
	readPage = func(span *pb.Span) {
		service.options.Coordinator.ServeDirectory(&pb.Request{Scan: &pb.ScanRequest{Span: span}}, func(response *pb.Response) {
			var page pb.ScanResponse
			err := page.UnmarshalVT(response.Scan.GetEncodedRows())
			for _, row := range page.Rows {
				if bytes.HasSuffix(row.Key, []byte("/0000")) {
					receipt = new(shardpb.Receipt)
				}
				if receipt != nil && err == nil {
					err = receipt.UnmarshalVT(row.Value) // This appends the part's spans or keys.
				}
			}
			switch {
			case response.Error != nil:
				done(nil, response.Error)
			case err == nil && response.Scan.RemainingSpan != nil:
				readPage(response.Scan.RemainingSpan)
			default:
				done(receipt, convertDecodeError(err))
			}
		})
	}
	readPage(pb.NewSpan(makePrefixSpan(receiptPrefix + purgeID + "/")))
}

func convertDirectoryFailure(failure *pb.Error) *pb.Error {
	if failure == nil {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "a named purge needs the directory: %s", failure.Message)
}

func convertDecodeError(err error) *pb.Error {
	if err == nil {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "decode a purge's row of the directory: %v", err)
}
