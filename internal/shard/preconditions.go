package shard

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
)

// evaluatePrecondition returns the failure of precondition at timestamp, or a zero result if it is met.
func evaluatePrecondition(view *lsm.View, precondition *pb.Precondition, timestamp, gcThreshold hlc.Timestamp) (storedResult, error) {
	row, isFound, err := view.GetEntry(precondition.Key, timestamp)
	version := row.Timestamp
	failed := storedResult{code: pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, timestamp: version}
	if err != nil || precondition.IfAbsent && isFound || precondition.IfTimestamp != 0 && precondition.IfTimestamp != uint64(version) {
		return failed, err
	}
	if precondition.IfNotPurged != nil {
		return evaluatePurgeMatch(view, precondition, row, timestamp, gcThreshold)
	}
	return storedResult{}, nil
}
