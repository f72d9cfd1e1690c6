package importer

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// UndoTarget has the purges that one reference names.
type UndoTarget struct {
	// Purges are oldest first.
	Purges []*pb.Purge
	// PolicyID is set if the reference is the ID of a retention policy.
	PolicyID string
	// policySpans has the span of that policy if it is current.
	policySpans []keyspan.Span
}

// FindPolicyTarget returns the purges of a policy. It fails if there is none.
func (importer *Importer) FindPolicyTarget(ctx context.Context, policyID string) (*UndoTarget, error) {
	commit, _ := pb.ParsePolicyID(policyID)
	options := client.ListPurgesOptions{CommittedAfter: commit, WaitsForReceipts: true}
	purges, err := importer.ListPurges(ctx, options, func(purge *pb.Purge) bool { return purge.PolicyId == policyID })
	switch {
	case err != nil:
	case len(purges) > pb.MaxUndonePurgeCount:
		err = newInputError("%s has more receipts than the %d that one load can undo", policyID, pb.MaxUndonePurgeCount)
	case len(purges) == 0:
		err = newInputError("no receipt has the policy ID %s; 'tidemark retention set' changes a policy", policyID)
	}
	return &UndoTarget{Purges: purges, PolicyID: policyID}, err
}

// FindNamedTarget returns purge, which owns its name, and the runs with that name that a recovery has given up.
func (importer *Importer) FindNamedTarget(ctx context.Context, purge *pb.Purge) (*UndoTarget, error) {
	span := convertSpan(purge.ListCoveredSpans()[0].GetKeySpan())
	options := client.ListPurgesOptions{Span: &span, PageToken: purge.Id}
	if len(purge.Spans) > 0 { // All runs have this cutoff.
		options.CommittedAfter = client.Timestamp(max(purge.Cutoff, 1) - 1)
	}
	earlier, err := importer.ListPurges(ctx, options, func(other *pb.Purge) bool { return other.Name == purge.Name && isMarked(other) })
	return &UndoTarget{Purges: append(earlier, purge)}, err
}

func isMarked(purge *pb.Purge) bool {
	return purge.State == pb.PurgeState_PURGE_STATE_GIVEN_UP || purge.State == pb.PurgeState_PURGE_STATE_UNDONE
}

// ListPurges returns the selected receipts, oldest first. It stops once it has more than one load can undo.
func (importer *Importer) ListPurges(ctx context.Context, options client.ListPurgesOptions, isSelected func(*pb.Purge) bool,
) (purges []*pb.Purge, _ error) {
	for options.Limit = maxListLength; ; {
		page, err := importer.Cluster.ListPurges(ctx, options)
		if err != nil {
			return nil, err
		}
		purges = append(purges, slices.DeleteFunc(page.Purges, func(purge *pb.Purge) bool { return !isSelected(purge) })...)
		if options.PageToken = page.NextPageToken; options.PageToken == "" || len(purges) > pb.MaxUndonePurgeCount {
			slices.Reverse(purges)
			return purges, nil
		}
	}
}

// ListSpans returns the spans and keys of the purges, disjoint and in key order.
func (target *UndoTarget) ListSpans() (spans []keyspan.Span) {
	for _, purge := range target.Purges {
		spans = append(spans, pb.ConvertSpans(purge.ListCoveredSpans())...)
	}
	return keyspan.Merge(spans)
}

// newRequest returns the undo of target from the history, with a new ID.
func (target *UndoTarget) newRequest() *pb.UndoRequest {
	request := &pb.UndoRequest{Id: client.NewUndoID()}
	for _, purge := range target.Purges {
		request.PurgeIds = append(request.PurgeIds, purge.Id)
	}
	if target.PolicyID != "" {
		request.PolicyIds = []string{target.PolicyID}
	}
	return request
}

// findPolicy returns the current policy with that ID which overlaps span, or nil.
func (importer *Importer) findPolicy(ctx context.Context, policyID string, span keyspan.Span) (*client.RetentionPolicy, error) {
	for policy, err := range importer.Cluster.ListRetention(ctx, convertSpan(span)) {
		if err != nil {
			return nil, fmt.Errorf("look for the policy %s: %w", policyID, err)
		} else if policy.ID == policyID {
			return &policy, nil
		}
	}
	return nil, nil
}
