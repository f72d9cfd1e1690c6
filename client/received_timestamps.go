package client

import (
	"sync/atomic"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// receivedTimestamps orders a client's writes after the commit and read timestamps of its responses. It is safe for concurrent use.
type receivedTimestamps struct{ highest atomic.Uint64 }

func (received *receivedTimestamps) observeTimestamp(timestamp uint64) {
	for {
		if current := received.highest.Load(); timestamp <= current || received.highest.CompareAndSwap(current, timestamp) {
			return
		}
	}
}

// observeResponse takes the commit timestamps of receipts and versions. response may be a nil pointer.
func (received *receivedTimestamps) observeResponse(response any) {
	switch response := response.(type) {
	case *pb.Purge:
		// A given-up purge may have committed only on a predecessor, and a cluster refuses a future timestamp that it has not issued.
		if response.GetState() != pb.PurgeState_PURGE_STATE_GIVEN_UP {
			received.observeTimestamp(response.GetCommitTimestamp())
		}
	case *pb.ListPurgesResponse:
		for _, receipt := range response.GetPurges() {
			received.observeResponse(receipt)
		}
	case *pb.ScanVersionsResponse:
		for _, version := range response.GetVersions() {
			received.observeTimestamp(max(version.Timestamp, version.DeletedTimestamp, version.OverwrittenTimestamp, version.LoadedTimestamp))
		}
	}
}

// getAfterTimestamp returns the after_timestamp of the next write.
func (received *receivedTimestamps) getAfterTimestamp() uint64 { return received.highest.Load() }
