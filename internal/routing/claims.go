package routing

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

// ReleasesClaim reports whether a named purge that has failed with code must release its claim before it reports that refusal.
func ReleasesClaim(code pb.ErrorCode) bool {
	switch code {
	case pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, pb.ErrorCode_ERROR_CODE_DISK_FULL, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
		pb.ErrorCode_ERROR_CODE_SEALED, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:
		return true
	default:
		return false
	}
}
