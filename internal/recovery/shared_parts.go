package recovery

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Each node reports the routes of all shards and its whole plan, and gets the whole next plan. For 1,000 nodes with 100,000 shards
// that would be tens of gigabytes. So a report omits the parts whose digests the command knows, and a plan travels compressed.

const (
	// routeGroupIDCount is the number of shard IDs that share a RouteGroup.
	routeGroupIDCount = 256
	// maxKnownDigestCount keeps a request under 1 MiB.
	maxKnownDigestCount = 1 << 14
	// maxPlanBytes allows for about 2,000,000 shards.
	maxPlanBytes = 256 << 20
)

func computeDigest(encoded []byte) []byte {
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// ShortenReport is the node's side of SharedParts. It changes only the top-level fields of report, whose routes are in the order of their IDs.
func ShortenReport(report *Report, request *Request) {
	if report.AcceptsPackedPlan = true; !request.AcceptsDigests {
		return
	}
	isKnown := map[string]bool{}
	for _, digest := range request.KnownDigests {
		isKnown[string(digest)] = true
	}
	for routes := report.Routes; len(routes) > 0; {
		count := 1
		for count < len(routes) && routes[count].Id/routeGroupIDCount == routes[0].Id/routeGroupIDCount {
			count++
		}
		group := &recoverypb.RouteGroup{Routes: routes[:count]}
		if group.Digest = computeDigest(shardpb.MustMarshal(group)); isKnown[string(group.Digest)] {
			group.Routes = nil
		}
		report.RouteGroups, routes = append(report.RouteGroups, group), routes[count:]
	}
	if report.Routes = nil; report.Plan != nil {
		if report.PlanDigest = computeDigest(shardpb.MustMarshal(report.Plan)); isKnown[string(report.PlanDigest)] {
			report.Plan = nil
		}
	}
}

// SharedParts keeps one copy of what many reports repeat. The zero value is ready, and is safe for concurrent use.
type SharedParts struct {
	// These are indexed by their digests.
	routeGroups, plans sync.Map
	// descriptors are indexed by their encodings. A node of release 0.13.0 reports no groups.
	descriptors sync.Map
}

// AddKnownDigests returns a copy of request whose answer omits the parts of the reports so far.
func (parts *SharedParts) AddKnownDigests(request *Request) *Request {
	extended := &Request{
		ClusterId: request.ClusterId, Freeze: request.Freeze, Unfreeze: request.Unfreeze, Plan: request.Plan, PackedPlan: request.PackedPlan,
		Run: request.Run, MaxClusterVersion: request.MaxClusterVersion, BackupAttachment: request.BackupAttachment, AcceptsDigests: true,
	}
	for _, known := range []*sync.Map{&parts.plans, &parts.routeGroups} {
		for digest := range known.Range {
			if len(extended.KnownDigests) < maxKnownDigestCount {
				extended.KnownDigests = append(extended.KnownDigests, []byte(digest.(string)))
			}
		}
	}
	return extended
}

// ShareParts replaces the routes and the plan of report by equal ones of earlier reports, and restores those that it omits.
func (parts *SharedParts) ShareParts(report *Report) (err error) {
	parts.shareDescriptors(report.Routes)
	for index, group := range report.RouteGroups {
		parts.shareDescriptors(group.Routes)
		if report.RouteGroups[index], err = sharePart(&parts.routeGroups, group.Digest, group, len(group.Routes) == 0); err != nil {
			return err
		}
	}
	if report.Plan != nil && len(report.PlanDigest) == 0 {
		report.PlanDigest = computeDigest(shardpb.MustMarshal(report.Plan))
	}
	if len(report.PlanDigest) > 0 {
		report.Plan, err = sharePart(&parts.plans, report.PlanDigest, report.Plan, report.Plan == nil)
	}
	return err
}

func (parts *SharedParts) shareDescriptors(descriptors []*pb.ShardDescriptor) {
	for index, descriptor := range descriptors {
		shared, _ := parts.descriptors.LoadOrStore(string(shardpb.MustMarshal(descriptor)), descriptor)
		descriptors[index] = shared.(*pb.ShardDescriptor)
	}
}

func sharePart[Part any](known *sync.Map, digest []byte, part *Part, isOmitted bool) (*Part, error) {
	shared, isKnown := known.Load(string(digest))
	if isOmitted && !isKnown {
		return nil, fmt.Errorf("the report omits a part with the unknown digest %x", digest)
	} else if !isKnown {
		shared, _ = known.LoadOrStore(string(digest), part)
	}
	return shared.(*Part), nil
}

// listRoutes returns the routes of reports, without those that SharedParts has found to be repeated.
func listRoutes(reports []*Report) (routes []*pb.ShardDescriptor) {
	isListed, isGroupListed := map[*pb.ShardDescriptor]bool{}, map[*recoverypb.RouteGroup]bool{}
	addRoutes := func(descriptors []*pb.ShardDescriptor) {
		for _, descriptor := range descriptors {
			if !isListed[descriptor] {
				routes, isListed[descriptor] = append(routes, descriptor), true
			}
		}
	}
	for _, report := range reports {
		addRoutes(report.Routes)
		for _, group := range report.RouteGroups {
			if !isGroupListed[group] {
				isGroupListed[group] = true
				addRoutes(group.Routes)
			}
		}
	}
	return routes
}

// newPlanRequest returns the request that delivers plan to the nodes of reports.
func newPlanRequest(plan *Plan, reports []*Report) *Request {
	if slices.ContainsFunc(reports, func(report *Report) bool { return !report.AcceptsPackedPlan }) {
		return &Request{ClusterId: plan.PredecessorId, Plan: plan}
	}
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)) // The options are valid.
	return &Request{ClusterId: plan.PredecessorId, PackedPlan: encoder.EncodeAll(shardpb.MustMarshal(plan), nil)}
}

// UnpackPlan replaces the packed plan of request, if it has one, by its plan.
func UnpackPlan(request *Request) error {
	if len(request.PackedPlan) == 0 {
		return nil
	}
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxPlanBytes)) // The options are valid.
	defer decoder.Close()
	encoded, err := decoder.DecodeAll(request.PackedPlan, nil)
	if err == nil {
		request.Plan, request.PackedPlan = new(Plan), nil
		err = request.Plan.UnmarshalVT(encoded)
	}
	if err != nil {
		return fmt.Errorf("decode packed_plan: %w", err)
	}
	return nil
}
