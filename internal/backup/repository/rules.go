package repository

import (
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/retentionset"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// visitSealNames passes each name of seals to visit, with its sorted and disjoint spans.
func visitSealNames(seals []*pb.NamedSeal, visit func(name string, spans []keyspan.Span)) {
	spansByName := map[string][]keyspan.Span{}
	for _, seal := range seals {
		spansByName[seal.Name] = append(spansByName[seal.Name], seal.Span.GetKeySpan())
	}
	for _, name := range slices.Sorted(maps.Keys(spansByName)) {
		visit(name, keyspan.Merge(spansByName[name]))
	}
}

func changeRules(rules shard.SpanRules, removed, added *backuppb.SpanRules) shard.SpanRules {
	visitSealNames(removed.GetSeals(), func(name string, spans []keyspan.Span) { rules.Seals = rules.Seals.RemoveName(spans, name) })
	visitSealNames(added.GetSeals(), func(name string, spans []keyspan.Span) { rules.Seals = rules.Seals.AddSpans(spans, name, 1) })
	for _, policy := range removed.GetPolicies() {
		rules.Retention = rules.Retention.RemovePolicy(policy.Span.GetKeySpan())
	}
	for _, policy := range added.GetPolicies() {
		// Shards are read at different times. Of two policies that partly overlap, the older one has been removed.
		next := retentionset.ConvertPolicy(policy)
		crossing := rules.Retention.FindNeighbors(next.Span).Crossing
		for ; crossing.Timestamp != 0 && crossing.Timestamp < next.Timestamp; crossing = rules.Retention.FindNeighbors(next.Span).Crossing {
			rules.Retention = rules.Retention.RemovePolicy(crossing.Span)
		}
		if crossing.Timestamp == 0 {
			rules.Retention = rules.Retention.PutPolicy(next)
		}
	}
	return rules
}

// ListRules returns the parts of the seals in span, and the policies that overlap it.
func (ledger *Ledger) ListRules(span keyspan.Span) *backuppb.SpanRules {
	listed := new(backuppb.SpanRules)
	for seal := range ledger.rules.Seals.ListSeals(span) {
		for _, name := range seal.ListNames() {
			listed.Seals = append(listed.Seals, &pb.NamedSeal{Name: name, Span: pb.NewSpan(seal.Span)})
		}
	}
	listed.Seals = pb.MergeNamedSeals(listed.Seals)
	for policy := range ledger.rules.Retention.ListPolicies(span) {
		listed.Policies = append(listed.Policies, policy.ToProto())
	}
	return listed
}

// ClipPolicies returns the parts in span of policies, a result of ListRules. Of those that then have the same span, the innermost remains.
func ClipPolicies(policies []*pb.RetentionPolicy, span keyspan.Span) (clipped []*pb.RetentionPolicy) {
	var set *retentionset.Set
	for _, policy := range policies { // An outer one precedes its inner ones.
		next := retentionset.ConvertPolicy(policy)
		next.Span = next.Intersect(span)
		set = set.PutPolicy(next)
	}
	for policy := range set.ListPolicies(span) {
		clipped = append(clipped, policy.ToProto())
	}
	return clipped
}

// DeferShorterPolicies removes from segment the changes of policies that shorten the retention of a span with keys in unreadSpans.
// Those keys may have an exemption that the ledger lacks. It returns the spans of the removed changes.
func (ledger *Ledger) DeferShorterPolicies(segment *backuppb.Segment, unreadSpans []keyspan.Span) (deferred []keyspan.Span) {
	recorded, changed := ledger.rules.Retention, changeRules(ledger.rules, segment.RemovedRules, segment.AddedRules).Retention
	for _, rules := range []*backuppb.SpanRules{segment.RemovedRules, segment.AddedRules} {
		if rules == nil {
			continue
		}
		rules.Policies = slices.DeleteFunc(rules.Policies, func(policy *pb.RetentionPolicy) bool {
			span := policy.Span.GetKeySpan()
			isDeferred := slices.ContainsFunc(unreadSpans, span.Overlaps) && retentionset.IsShorter(findKeep(changed, span), findKeep(recorded, span))
			if isDeferred {
				deferred = append(deferred, span)
			}
			return isDeferred
		})
	}
	if segment.RemovedRules.SizeVT() == 0 {
		segment.RemovedRules = nil
	}
	if segment.AddedRules.SizeVT() == 0 {
		segment.AddedRules = nil
	}
	return deferred
}

// findKeep returns the retention of the keys of span that have no policy inside it.
func findKeep(policies *retentionset.Set, span keyspan.Span) time.Duration {
	found := policies.FindNeighbors(span)
	if found.Equal.Timestamp != 0 {
		return found.Equal.Keep
	}
	return found.Outer.Keep
}

// AddRuleChanges makes segment replace the ledger's rules in span by current.
func (ledger *Ledger) AddRuleChanges(segment *backuppb.Segment, span keyspan.Span, current *backuppb.SpanRules) {
	recorded := ledger.ListRules(span)
	current.Seals = pb.MergeNamedSeals(current.Seals)
	segment.AddedRules = appendDifference(segment.AddedRules, current, recorded)
	segment.RemovedRules = appendDifference(segment.RemovedRules, recorded, current)
}

// appendDifference returns nil instead of an empty result.
func appendDifference(difference, rules, excluded *backuppb.SpanRules) *backuppb.SpanRules {
	seals := appendMissing(difference.GetSeals(), rules.Seals, excluded.Seals)
	policies := appendMissing(difference.GetPolicies(), rules.Policies, excluded.Policies)
	if len(seals)+len(policies) == 0 {
		return nil
	}
	return &backuppb.SpanRules{Seals: seals, Policies: policies}
}

func appendMissing[Rule message](difference, rules, excluded []Rule) []Rule {
	isExcluded := make(map[string]bool, len(excluded))
	for _, rule := range excluded {
		isExcluded[string(shardpb.MustMarshal(rule))] = true
	}
	for _, rule := range rules {
		if !isExcluded[string(shardpb.MustMarshal(rule))] {
			difference = append(difference, rule)
		}
	}
	return difference
}
