package simulation

import (
	"cmp"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/session"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// clientSession has the production token, which only requests use. The checker gets its ID, and derives its own expectations.
type clientSession struct {
	id    checker.SessionID
	token *session.Token
}

// startSession gives the client a new session of the present cluster. Most tokens are so small that they often coarsen.
func (client *client) startSession() {
	cluster := client.cluster
	cluster.history.sessionCount++
	clusterID := cmp.Or(client.plan.GetSuccessorId(), cluster.founding.ClusterId)
	client.session = clientSession{cluster.history.sessionCount, session.NewToken(clusterID, drawElement(cluster.random, 1, 4, 8, session.MaxSegmentCount))}
}

// selectSessionTarget is SelectSessionTarget for a client whose zone is one random node.
func (call *call) selectSessionTarget(segment routing.Segment) identity.NodeID {
	cluster := call.client.cluster
	if call.request.GetSession() == nil {
		return 0
	}
	nearNode := drawElement(cluster.random, cluster.machines...).id
	return call.retry.SelectSessionTarget(segment, call.client, routing.SessionPreference{
		IsInZone: func(node identity.NodeID) bool { return node == nearNode },
	})
}

// runSessionRead makes a get or a scan of the client's session. With a key, the read includes it.
func (client *client) runSessionRead(key []byte) {
	cluster := client.cluster
	request := cluster.drawRead()
	if get, scan := request.Get, request.Scan; get != nil {
		request.Get = &pb.GetRequest{Key: get.Key}
	} else {
		request.Scan = &pb.ScanRequest{Span: scan.Span, Limit: scan.Limit, Reverse: scan.Reverse}
	}
	if key != nil && (request.Get != nil || !request.Scan.Span.GetKeySpan().ContainsKey(key)) {
		request = &pb.Request{Get: &pb.GetRequest{Key: key}}
	}
	client.followSuccessor()
	token := client.session.token
	if cluster.random.IntN(4) == 0 { // The token passes through another process.
		decoded, err := session.DecodeToken(token.Encode())
		if err != nil {
			cluster.reportFailure("decode the token of session %d: %v", client.session.id, err)
			return
		}
		token = session.NewToken(decoded.GetClusterID(), session.MaxSegmentCount)
		token.Merge(decoded)
	}
	token.SetSessionField(request)
	client.runRead(request, func(failure *pb.Error) {
		if failure == nil && cluster.random.IntN(3) == 0 {
			client.followInSession(key)
		}
	})
}

// followInSession reads key right after the session has received a result for it, when other replicas most likely lack that.
func (client *client) followInSession(key []byte) {
	if cluster := client.cluster; client.session.token != nil {
		cluster.world.Schedule(time.Nanosecond, func() {
			if cluster.isFaultPhase() && cluster.history.activeCount < maxActiveCount {
				client.runSessionRead(key)
			}
		})
	}
}

// followWriteInSession is followInSession for a key that write has changed, or whose precondition has failed.
func (client *client) followWriteInSession(write *pb.WriteRequest, failure *pb.Error) {
	switch random := client.cluster.random; {
	case failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED && write.Precondition != nil:
		client.followInSession(write.Precondition.Key)
	case failure != nil || random.IntN(3) > 0:
	case len(write.RangeDeletes) > 0:
		client.followInSession(getFirstKey(drawElement(random, write.RangeDeletes...)))
	default:
		client.followInSession(drawElement(random, write.Mutations...).Key)
	}
}

func getFirstKey(span *pb.Span) []byte {
	if len(span.Start) == 0 {
		return makeKey(0)
	}
	return span.Start
}

func (client *client) recordSessionResult(span *pb.Span, timestamp uint64) {
	history := &client.cluster.history
	result := checker.SessionResult{SessionID: client.session.id, Time: client.cluster.getTime(), Span: convertSpan(span), Timestamp: timestamp}
	history.sessionResults = append(history.sessionResults, result)
}

// recordRunInSession wraps the callback of one run of the named write, which begins now.
func (client *client) recordRunInSession(write *pb.WriteRequest, done func(*pb.Response)) func(*pb.Response) {
	sessionID := client.session.id
	return func(response *pb.Response) {
		if commit := response.Write.GetCommitTimestamp(); commit != 0 && client.session.id == sessionID {
			for _, span := range write.RangeDeletes {
				client.recordSessionResult(span, commit)
			}
			for _, mutation := range write.Mutations {
				client.recordSessionResult(pb.NewSpan(mutation.GetKeySpan(commit)), commit)
			}
		}
		if failure := response.Error; failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED && failure.Timestamp != 0 &&
			write.Precondition != nil && client.session.id == sessionID {
			client.recordSessionResult(pb.NewSpan(keyspan.FromKey(write.Precondition.Key)), failure.Timestamp)
		}
		done(response)
	}
}

// observeChange passes an event of a feed to the client's session.
func (client *client) observeChange(change *pb.Change) {
	span := cmp.Or(change.Span, pb.NewSpan(keyspan.FromKey(change.Key)))
	client.session.token.ObserveChange(change)
	if client.recordSessionResult(span, change.Timestamp); client.cluster.random.IntN(8) == 0 {
		client.followInSession(getFirstKey(span))
	}
}

// readReceiptInSession passes the receipt of the last acknowledged purge to the client's session.
func (client *client) readReceiptInSession() {
	cluster := client.cluster
	if len(cluster.history.purgeIDs) == 0 {
		return
	}
	purgeIDs := cluster.history.purgeIDs[len(cluster.history.purgeIDs)-1:]
	cluster.callAnyNode(func(gateway *node.Node) {
		gateway.Purges.Receipts.FindReceipts(purgeIDs, func(stored []*shardpb.Receipt, _ *pb.Error) {
			if len(stored) == 0 || stored[0] == nil || cluster.successor.plan != nil { // A successor may have given the purge up.
				return
			}
			receipt := stored[0].ToPurge()
			client.session.token.ObserveMessage(receipt)
			for _, span := range receipt.GetSpans() {
				cluster.counts["receipts passed to a session"]++
				client.recordSessionResult(span, receipt.CommitTimestamp)
				client.followInSession(getFirstKey(span))
			}
		})
	}, func(*pb.Error) {})
}
