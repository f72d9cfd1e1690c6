package named

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/requestid"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// An operator's recovery of the directory can give up the claim and the receipt of a purge that its shards keep.
// The sequence of a named purge's request ID identifies its name, so its tombstones and its home shard's NamedRuns still have its cutoff.

// computeNameSequence returns a value that is above the sequences that clients count.
func computeNameSequence(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.LittleEndian.Uint64(hash[:])>>2 | 1<<62
}

// checkLostRun continues the read of a name that has no receipt. It sets isGivenUp if a run has committed nevertheless, and calls done.
func (named *namedWrite) checkLostRun(done func()) {
	if !named.mayBeLost() {
		named.findLostRun(done)
		return
	}
	named.options.Directory.Sync(func(failure *pb.Error) { // For checkUnknownName.
		if !named.respondIfFailed(convertDirectoryFailure(failure)) {
			named.findLostRun(done)
		}
	})
}

// mayBeLost reports whether, by the node's records, the absence of a name does not prove that it has never run.
func (named *namedWrite) mayBeLost() bool {
	backups := named.options.Backups
	return named.options.Directory.IsRecoveryUnfinished() || backups.MayHaveLostNames() || backups.IsSuccessionPending()
}

// checkUnknownName refuses to treat a name as new while a recovery or a restore may have lost its first run, unless the request
// only deletes ranges at a cutoff that its caller has fixed.
func (named *namedWrite) checkUnknownName() *pb.Error {
	write, argument := named.write, named.write.Purge.CutoffArgument
	isExplicit := write.Cutoff != 0 && !write.Purge.RequiresClaim &&
		(argument == "" || strings.Contains(argument, strconv.FormatUint(write.Cutoff, 10)))
	if !named.mayBeLost() || isExplicit && len(write.Mutations) == 0 && !write.Purge.Seal {
		return nil
	}
	cause, end := "a recovery", "'tidemark recover finish'"
	switch {
	case named.options.Directory.IsRecoveryUnfinished():
	case named.options.Backups.MayHaveLostNames():
		cause = "a restore"
	default:
		end = "the cluster has read the ledger of its backups"
	}
	return pb.NewInvalidError("%s may have lost an earlier run of the purge named %q. Until %s, an unknown name needs an explicit cutoff, "+
		"that of its first run if it had one, and no seal, puts or point deletes", cause, named.name, end)
}

func (named *namedWrite) findLostRun(done func()) {
	if len(named.getRecoveries()) == 0 {
		done()
		return
	}
	if named.write.IsKeyPurge() {
		named.findNamedRun(done)
		return
	}
	spans := shardpb.MergeSpans(named.write.RangeDeletes)
	named.options.Coordinator.FindTombstone(spans[0].Start, named.proposed.Id.Sequence, func(run *pb.WriteRequest, failure *pb.Error) {
		containsRun := func(span *pb.Span) bool { return span.GetKeySpan().ContainsSpan(run.RangeDeletes[0].GetKeySpan()) }
		switch {
		case named.respondIfFailed(failure):
		case run == nil:
			named.findNamedRun(done)
		default:
			named.adoptLostRun(run.Id, run.Cutoff, slices.ContainsFunc(spans, containsRun), done)
		}
	})
}

// findNamedRun is findLostRun for a run without a tombstone. The home shard may remember one whose receipt has expired.
func (named *namedWrite) findNamedRun(done func()) {
	homeKey := named.makeWrite(named.proposed).GetHomeKey()
	named.options.Coordinator.FindNamedRun(homeKey, named.proposed.Id.Sequence, func(run *shardpb.NamedRun, failure *pb.Error) {
		if named.respondIfFailed(failure) {
			return
		}
		if run == nil {
			done()
			return
		}
		named.options.Names.ReadExpiryBound(func(expiredThrough hlc.Timestamp, failure *pb.Error) {
			switch {
			case named.respondIfFailed(convertDirectoryFailure(failure)):
			case hlc.Timestamp(run.CommitTimestamp) <= expiredThrough:
				done()
			default:
				named.adoptLostRun(run.Id, run.Cutoff, run.SpanHash == shardpb.ComputeSpanHash(named.write.RangeDeletes), done)
			}
		})
	})
}

// adoptLostRun continues once a shard has shown the committed run id, of which the directory had no receipt.
func (named *namedWrite) adoptLostRun(id *pb.RequestId, cutoff uint64, hasSameSpans bool, done func()) {
	switch {
	case requestid.IsSame(id, named.proposed.Id):
		done()
	case !requestid.IsSame(id, named.lostID): // Its receipt may be on its way.
		named.options.Coordinator.WaitForReceipts(func(failure *pb.Error) {
			if !named.respondIfUnconfirmed(failure) {
				named.lostID = id
				named.readName(done)
			}
		})
	case !hasSameSpans:
		named.respondIfFailed(pb.NewInvalidError("the purge name %q already belongs to a write with other spans; choose another name", named.name))
	default:
		named.adoptGivenUpRun(id, cutoff)
		done()
	}
}
