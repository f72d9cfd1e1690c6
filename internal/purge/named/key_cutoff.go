package named

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// A point delete ignores cutoffs. The first run therefore stores a cutoff of its keys, and a rerun is refused if one has a row above it.
// The shards verify that at the commit timestamp. They only abort the write, and the next attempt's read then finds the row.

func (named *namedWrite) storesKeyCutoff() bool {
	return slices.ContainsFunc(named.write.Mutations, (*pb.Mutation).GetDelete)
}

// fixKeyCutoff sets the key cutoff of the proposed claim and calls done, or responds with a failure.
func (named *namedWrite) fixKeyCutoff(done func()) {
	if !named.storesKeyCutoff() || named.proposed.KeyCutoff != 0 {
		done()
		return
	}
	var spans []*pb.Span
	for _, key := range named.write.ListDeletedKeys() {
		spans = append(spans, pb.NewSpan(keyspan.FromKey(key)))
	}
	named.options.FindCutoff(spans, func(cutoff uint64, failure *pb.Error) {
		if !named.respondIfFailed(failure) {
			named.proposed.KeyCutoff = cutoff
			done()
		}
	})
}

// getKeyCutoff returns the key cutoff of the stored claim. Below cluster version 4, the time of the claim stands for it.
func (named *namedWrite) getKeyCutoff() uint64 {
	switch claim := named.claim; {
	case claim.KeyCutoff != 0:
		return claim.KeyCutoff
	case hlc.Timestamp(named.claimVersion) < hlc.MinValidTimestamp:
		return claim.Id.Timestamp
	default:
		return min(claim.Id.Timestamp, named.claimVersion)
	}
}

// isFirstRun reports whether the request belongs to the earliest run that depends on the stored claim. A preview has no run.
func (named *namedWrite) isFirstRun() bool {
	return named.proposed.RunId != unlistedRunID && listRuns(named.claim)[0] == named.proposed.RunId
}

// checkNewerRows calls done, unless the request would complete another run and delete a key that was written since that began.
// It then calls refuse with that key.
func (named *namedWrite) checkNewerRows(refuse func(key []byte), done func()) {
	if named.isFirstRun() {
		done()
	} else {
		named.checkKeys(named.write.ListDeletedKeys(), pb.MaxMultiGetKeyCount, refuse, done)
	}
}

// refuseRerun responds once no run of the name can remove the newer row of key. The claim's ID must be unable to commit, or
// belong to a verified write. With an unlisted run as the first, every later write is verified, and no release frees the name.
func (named *namedWrite) refuseRerun(key []byte) {
	respond := func() {
		named.refuseNewerRow(key, "this run has removed nothing, and no other run of the name removes that row")
	}
	runIDs := listRuns(named.claim)
	if runIDs[0] == unlistedRunID {
		respond()
		return
	}
	claim := proto.CloneOf(named.claim)
	runIDs[0] = unlistedRunID
	claim.RunIds = runIDs
	if named.storesKeyCutoff() {
		claim.KeyCutoff = named.getKeyCutoff()
	}
	named.replaceClaim(claim, respond)
}

// refusePreview does not end the interrupted run, because a preview changes nothing.
func (named *namedWrite) refusePreview(key []byte) {
	named.refuseNewerRow(key, "a rerun is refused. Until then, a delayed request of the interrupted run may still commit")
}

func (named *namedWrite) refuseNewerRow(key []byte, consequence string) {
	named.respondIfFailed(pb.NewInvalidError("the purge name %q belongs to an interrupted run, and the key %.200q was written after that "+
		"run's cutoff %d. A point delete would remove the newer row, so %s; check the keys, and repeat the purge under another name",
		named.name, key, named.getKeyCutoff(), consequence))
}

func (named *namedWrite) checkKeys(keys [][]byte, maxKeyCount int, refuse func(key []byte), done func()) {
	if len(keys) == 0 {
		done()
		return
	}
	keyCount := min(len(keys), maxKeyCount)
	respondUnavailable := func(reason string) {
		named.respondIfFailed(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "read the keys of the interrupted purge named %q: %s", named.name, reason))
	}
	named.options.Coordinator.Serve(&pb.Request{MultiGet: &pb.MultiGetRequest{Keys: keys[:keyCount]}}, func(response *pb.Response) {
		var page pb.ScanResponse
		err := page.UnmarshalVT(response.Scan.GetEncodedRows())
		index := slices.IndexFunc(page.Rows, func(row *pb.Row) bool { return row.Timestamp > named.getKeyCutoff() })
		switch {
		case response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT && keyCount > 1: // The rows exceed the size limit.
			named.checkKeys(keys, keyCount/2, refuse, done)
		case response.Error != nil:
			respondUnavailable(response.Error.Message)
		case err != nil:
			respondUnavailable(err.Error())
		case index >= 0:
			refuse(page.Rows[index].Key)
		default:
			named.checkKeys(keys[keyCount:], maxKeyCount, refuse, done)
		}
	})
}
