package shard

import (
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// ScanVersions reads one page of a valid request from span, which begins the request's span.
// A refusal is returned as a *pb.Error.
func (machine *Machine) ScanVersions(request *pb.ScanVersionsRequest, span keyspan.Span) (*pb.ScanVersionsResponse, error) {
	query := lsm.HistoryQuery{
		Span: span, Start: hlc.Timestamp(request.StartTimestamp), ReadTimestamp: hlc.Timestamp(request.ReadTimestamp),
		OlderThan: hlc.Timestamp(request.OlderThan), MaxBytes: pb.MaxPageBytes,
	}
	view, failure := machine.acquireHistoryView(query)
	if failure != nil {
		return nil, failure
	}
	defer view.Release()
	versions, remaining, err := view.ScanHistory(query)
	if err != nil {
		return nil, fmt.Errorf("scan the versions up to timestamp %d: %w", query.ReadTimestamp, err)
	}
	page := &pb.ScanVersionsResponse{}
	for _, version := range versions {
		page.Versions = append(page.Versions, &pb.Version{
			Key: version.Key, Value: version.Value, Timestamp: uint64(version.Timestamp), LoadedTimestamp: uint64(version.LoadedTimestamp),
			DeletedTimestamp: uint64(version.DeletedTimestamp), OverwrittenTimestamp: uint64(version.OverwrittenTimestamp),
		})
	}
	if remaining == nil {
		remaining = &lsm.HistoryQuery{Span: keyspan.Span{Start: span.End}}
	}
	if unread := (keyspan.Span{Start: remaining.Span.Start, End: request.Span.End}); len(unread.Start) > 0 && !unread.IsEmpty() {
		page.NextRequest = &pb.ScanVersionsRequest{
			Span: pb.NewSpan(unread), StartTimestamp: request.StartTimestamp, ReadTimestamp: request.ReadTimestamp,
			OlderThan: uint64(remaining.OlderThan),
		}
	}
	return page, nil
}

// HasVersion reports whether a read can return the version of key that the write id stored at commit.
// A refusal is returned as a *pb.Error.
func (machine *Machine) HasVersion(key []byte, commit hlc.Timestamp, id tombstone.RequestID, requiresID bool) (bool, error) {
	state := machine.GetState()
	readTimestamp := max(commit, state.GetReadThreshold())
	view, failure := machine.acquireViewForState(state, keyspan.FromKey(key), readTimestamp)
	if failure != nil {
		return false, failure
	}
	defer view.Release()
	return view.IsWrittenBy(key, readTimestamp, commit, id, requiresID)
}

// acquireHistoryView returns a view that has all versions of query.
func (machine *Machine) acquireHistoryView(query lsm.HistoryQuery) (*lsm.View, *pb.Error) {
	state := machine.GetState()
	view, failure := machine.acquireViewForState(state, query.Span, query.ReadTimestamp)
	if failure != nil {
		return nil, failure
	}
	if threshold := state.getHistoryStart(view); query.Start < threshold {
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, "start_timestamp %d is below the GC threshold %d of shard %d",
			query.Start, threshold, state.Descriptor.Id)
		failure.Timestamp = uint64(threshold)
		view.Release()
		return nil, failure
	}
	return view, nil
}
