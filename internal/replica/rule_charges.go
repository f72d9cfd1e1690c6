package replica

import (
	"cmp"
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ruleAccount has the seals and policies that use one user's reserve.
type ruleAccount struct {
	rules     []chargedRule
	byteCount int64
}

// chargedRule is a policy with one span, or a seal. A seal without a name stands for any seal in its spans.
type chargedRule struct {
	spans     []*pb.Span
	sealName  string
	isPolicy  bool
	byteCount int64
	// maxIndex is the last log index at which the rule's write can be.
	maxIndex uint64
}

// chargeRule charges the seal or policy of request to user. It returns false instead if that user's rules exceed reserveBytes.
func (replica *Replica) chargeRule(user string, request *pb.WriteRequest, reserveBytes int64) bool {
	account := replica.ruleCharges[user]
	if account == nil {
		if replica.ruleCharges == nil {
			replica.ruleCharges = map[string]*ruleAccount{}
		}
		account = new(ruleAccount)
		replica.ruleCharges[strings.Clone(user)] = account
	}
	change := request.GetSealChange()
	rule := chargedRule{
		sealName: strings.Clone(cmp.Or(change.GetName(), request.Purge.GetSealName())), isPolicy: change.GetRetention() != nil,
		byteCount: int64(request.SizeVT()),
		// The write follows the full batches, and may not fit into the open one.
		maxIndex: replica.raft.GetLastIndex() + uint64(len(replica.leadership.proposer.fullBatches)) + 2,
	}
	spans := shardpb.ListSpans(request)
	if rule.isPolicy {
		spans = []*pb.Span{change.Retention.Span}
	}
	for _, span := range spans {
		rule.spans = append(rule.spans, &pb.Span{Start: slices.Clone(span.GetStart()), End: slices.Clone(span.GetEnd())})
	}
	if index := slices.IndexFunc(account.rules, rule.isSameRule); change != nil && index >= 0 { // A repetition takes no further memory.
		account.rules[index].maxIndex = rule.maxIndex
		return true
	}
	if account.byteCount > reserveBytes {
		account.refundRemovedRules(replica.state)
	}
	if account.byteCount > reserveBytes {
		return false
	}
	account.rules, account.byteCount = append(account.rules, rule), account.byteCount+rule.byteCount
	return true
}

func (rule *chargedRule) isSameRule(other chargedRule) bool {
	return rule.sealName == other.sealName && rule.isPolicy == other.isPolicy &&
		slices.EqualFunc(rule.spans, other.spans, func(left, right *pb.Span) bool { return left.GetKeySpan().Equal(right.GetKeySpan()) })
}

// refundRemovedRules removes the charges of the rules that were removed since, or whose writes have aborted.
func (account *ruleAccount) refundRemovedRules(state *shard.State) {
	account.rules = slices.DeleteFunc(account.rules, func(rule chargedRule) bool {
		if state.AppliedIndex < rule.maxIndex || slices.ContainsFunc(rule.spans, func(span *pb.Span) bool { return rule.isStoredIn(state, span) }) {
			return false
		}
		account.byteCount -= rule.byteCount
		return true
	})
}

// isStoredIn reports whether state has the rule in span, or an unresolved write that may add it.
func (rule *chargedRule) isStoredIn(state *shard.State, span *pb.Span) bool {
	keys := span.GetKeySpan()
	if rule.isPolicy {
		return state.Retention.FindNeighbors(keys).Equal.Timestamp != 0 || state.CheckRetentionConflict(keys) != nil
	}
	for seal := range state.Seals.ListSeals(keys) {
		if rule.sealName == "" || slices.Contains(seal.ListNames(), rule.sealName) {
			return true
		}
	}
	return state.HasSealingPart(keys)
}
