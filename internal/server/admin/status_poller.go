package admin

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/server/admin/statuspb"
)

// recheckDelays precede the further polls of the shards that seem unavailable. Together they outlast a leadership transfer.
var recheckDelays = []time.Duration{100 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond}

const maxSampleCount = 5

// statusPoller collects a clusterSample. Nodes answer at different moments, so one poll can miss the leader of a shard that is
// just splitting or changing its leader. A shard is therefore unavailable only if it is so in every poll of its voters.
type statusPoller struct {
	members          []*directorypb.NodeRecord
	knownRoutes      *routing.Cache
	plan             *recovery.Plan
	includesCounters bool
	callNodes        func(reportRequests) (reportReplies, error)
	sleep            func(time.Duration)
}

// pollCluster takes further samples while a shard that seems unavailable may have split, merged or moved during the polls.
// Only nodes other than its known voters can show that.
func (poller *statusPoller) pollCluster() (*clusterSample, error) {
	var earlierSamples []*clusterSample
	var previous []routing.Segment
	for knownRoutes := poller.knownRoutes; ; {
		sample, err := poller.takeSample(knownRoutes.Clone())
		if err != nil {
			return nil, err
		}
		unresolved := sample.resolveOutdatedRoutes(earlierSamples)
		isStable := slices.EqualFunc(unresolved, previous, func(left, right routing.Segment) bool {
			return left.Span.Equal(right.Span) && left.Route.GetShard() == right.Route.GetShard()
		})
		if len(unresolved) == 0 || isStable || len(earlierSamples)+1 == maxSampleCount {
			return sample, nil
		}
		earlierSamples, previous, knownRoutes = append(earlierSamples, sample), unresolved, sample.routes
	}
}

func (poller *statusPoller) takeSample(knownRoutes *routing.Cache) (*clusterSample, error) {
	requests := reportRequests{}
	for _, member := range poller.members {
		requests[identity.NodeID(member.Id)] = &statuspb.ReportRequest{OmitCounters: !poller.includesCounters}
	}
	replies, err := poller.callNodes(requests)
	if err != nil {
		return nil, err
	}
	sample := newClusterSample(knownRoutes, poller.plan)
	for _, member := range poller.members {
		report := replies[identity.NodeID(member.Id)]
		if status := report.Status; status.Error != "" {
			status.NodeId, status.Address, status.Zone = member.Id, member.Address, member.Zone
		}
		sample.addReport(report)
	}
	if err := poller.fetchDescriptors(sample); err != nil {
		return nil, err
	}
	suspects := sample.listUnavailableShards(sample.listRoutes())
	for _, delay := range recheckDelays {
		requests := sample.makeVoterRequests(suspects)
		if len(requests) == 0 {
			break
		}
		poller.sleep(delay)
		if replies, err = poller.callNodes(requests); err != nil {
			return nil, err
		}
		sample.replaceReplicas(requests, replies)
		suspects = sample.listUnavailableShards(sample.refreshRoutes(suspects))
	}
	return sample, nil
}

// fetchDescriptors gets the descriptors that healthy replicas have, and that the sample lacks.
func (poller *statusPoller) fetchDescriptors(sample *clusterSample) error {
	replies, err := poller.callNodes(sample.makeDescriptorRequests())
	for _, report := range replies {
		for _, replica := range report.Status.Replicas {
			sample.addDescriptor(replica.Route.Shard)
		}
	}
	return err
}

// addShard asks node for its replica of a shard.
func (requests reportRequests) addShard(node identity.NodeID, shardID uint64) {
	if requests[node] == nil {
		requests[node] = &statuspb.ReportRequest{OmitCounters: true}
	}
	requests[node].ShardIds = append(requests[node].ShardIds, shardID)
}
