package shard

import (
	"bytes"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// Only log entries of format versions 1 to 5 have if_not_purged or a source_timestamp. They must replay to the same results.

// sourceTimestampFlag, in the source_timestamp of a point delete, says that the delete stands for all earlier versions of its key.
const sourceTimestampFlag = 1 << 63

// evaluatePurgeMatch returns the failure of if_not_purged, or a zero result. row is the key's row at timestamp, or zero.
func evaluatePurgeMatch(view *lsm.View, precondition *pb.Precondition, row table.Entry,
	timestamp, gcThreshold hlc.Timestamp,
) (_ storedResult, err error) {
	match, version, isFound := precondition.IfNotPurged, row.Timestamp, row.Timestamp != 0
	failed := storedResult{code: pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, timestamp: version}
	// Replicas drop the tombstones and point deletes at or below the GC threshold at different times.
	committedAfter := max(hlc.Timestamp(match.CommittedAfter), gcThreshold)
	if view.IsCoveredAfter(precondition.Key, hlc.Timestamp(match.VersionTimestamp), committedAfter) {
		return failed, nil
	}
	lastWrite, source := version, row.GetSourceTimestamp()
	if !isFound && (match.IncludesPointDeletes || match.IncludesUndos) {
		if lastWrite, source, err = view.FindPointDelete(precondition.Key, timestamp); err != nil {
			return failed, err
		}
	}
	if lastWrite > committedAfter && isLastWriteMatched(match, source, !isFound) {
		return failed, nil
	}
	if match.RequiresHistory && !isFound && hlc.Timestamp(match.CommittedAfter) < gcThreshold ||
		match.CheckedThrough != 0 && hlc.Timestamp(match.CheckedThrough) < gcThreshold {
		return storedResult{code: pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, timestamp: gcThreshold}, nil
	}
	return storedResult{}, nil
}

// isLastWriteMatched reports whether match selects a put or point delete with the source timestamp source.
func isLastWriteMatched(match *pb.PurgeMatch, source hlc.Timestamp, isDelete bool) bool {
	if source == 0 {
		return isDelete && match.IncludesPointDeletes
	}
	if isDelete && source&sourceTimestampFlag != 0 {
		// With requires_history, the matched version is one of the key's earlier ones.
		return match.IncludesUndos && (match.RequiresHistory || uint64(source&^sourceTimestampFlag) == match.VersionTimestamp)
	}
	return match.IncludesUndos && uint64(source) == match.VersionTimestamp
}

// getVersionID returns the ID of the version that request gives key. crossShardID is zero unless request crosses shards.
func getVersionID(request *pb.WriteRequest, key []byte, crossShardID tombstone.RequestID) tombstone.RequestID {
	if source := request.Precondition.GetSourceTimestamp(); source != 0 && crossShardID == (tombstone.RequestID{}) && bytes.Equal(key, request.Precondition.Key) {
		return table.MakeSourceID(hlc.Timestamp(source))
	}
	return crossShardID
}
