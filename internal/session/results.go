package session

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// SetSessionField makes request, a get or a scan, a read of the session.
func (token *Token) SetSessionField(request *pb.Request) {
	field := &pb.SessionRead{ClusterId: token.clusterID}
	if get := request.Get; get != nil {
		get.Session, field.MinTimestamp = field, token.GetMinTimestamp(keyspan.FromKey(get.Key))
	} else {
		request.Scan.Session, field.MinTimestamp = field, token.GetMinTimestamp(request.Scan.Span.GetKeySpan())
	}
}

// ObserveResponse raises the keys of request to the timestamp of its result, or of its failed precondition.
func (token *Token) ObserveResponse(request *pb.Request, response *pb.Response) {
	timestamp := max(response.Write.GetCommitTimestamp(), response.Get.GetReadTimestamp(), response.Scan.GetReadTimestamp(),
		response.Error.GetReadTimestamp())
	switch {
	case timestamp == 0:
	case request.Get != nil:
		token.RaiseSpan(keyspan.FromKey(request.Get.Key), timestamp)
	case request.Scan != nil:
		token.RaiseSpan(request.Scan.Span.GetKeySpan(), timestamp)
	case request.Write != nil:
		for _, mutation := range request.Write.Mutations {
			token.RaiseSpan(mutation.GetKeySpan(timestamp), timestamp)
		}
		token.raiseAll(request.Write.RangeDeletes, request.Write.ListReadKeys(), timestamp)
	default:
		token.raiseAll(request.MultiScan.GetSpans(), request.MultiGet.GetKeys(), timestamp)
	}
}

// ObserveMessage raises the token by the receipts or versions in the response of a unary call. It ignores other messages and nil pointers.
func (token *Token) ObserveMessage(message any) {
	switch message := message.(type) {
	case *pb.Purge:
		if message.GetState() != pb.PurgeState_PURGE_STATE_GIVEN_UP { // Such a purge may have committed only on a predecessor.
			token.raiseAll(message.GetSpans(), message.GetKeys(), message.GetCommitTimestamp())
		}
	case *pb.ListPurgesResponse:
		for _, receipt := range message.GetPurges() {
			token.ObserveMessage(receipt)
		}
	case *pb.ScanVersionsResponse:
		for _, version := range message.GetVersions() {
			timestamp := max(version.Timestamp, version.DeletedTimestamp, version.OverwrittenTimestamp, version.LoadedTimestamp)
			token.RaiseSpan(keyspan.FromKey(version.Key), timestamp)
		}
	}
}

// ObserveChange raises the token by one event of a feed.
func (token *Token) ObserveChange(change *pb.Change) {
	if change.Span != nil {
		token.RaiseSpan(change.Span.GetKeySpan(), change.Timestamp)
	} else {
		token.RaiseSpan(keyspan.FromKey(change.Key), change.Timestamp)
	}
}

func (token *Token) raiseAll(spans []*pb.Span, keys [][]byte, timestamp uint64) {
	for _, span := range spans {
		token.RaiseSpan(span.GetKeySpan(), timestamp)
	}
	for _, key := range keys {
		token.RaiseSpan(keyspan.FromKey(key), timestamp)
	}
}
