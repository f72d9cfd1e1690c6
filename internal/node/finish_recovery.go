package node

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

// FinishRecovery is Directory.FinishRecovery, which lets the retention policies remove rows again. It therefore
// fails while a recovery has left a policy in only some of its shards.
func (node *Node) FinishRecovery(rolesCheck *directory.Change, done func(*pb.Error)) {
	if len(node.Directory.GetRecoveries()) == 0 {
		node.Directory.FinishRecovery(rolesCheck, done)
		return
	}
	node.Coordinator.FindSplitPolicy(func(policy *pb.RetentionPolicy, failure *pb.Error) {
		switch {
		case failure != nil:
			done(failure)
		case policy != nil:
			done(pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
				"only some shards of %s have the retention policy %s; set or remove that span's policy again, and repeat the call",
				policy.Span.GetKeySpan(), policy.Id))
		default:
			node.Directory.FinishRecovery(rolesCheck, done)
		}
	})
}
