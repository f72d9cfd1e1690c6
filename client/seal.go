package client

import (
	"context"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// SealSpans makes Write atomically seal the spans of the range deletes and remove all of their rows, so that they stay empty
// until RemoveSeal. The batch must have only range deletes, and no cutoff.
func (batch *Batch) SealSpans() { batch.getPurge().Seal = true }

// CreateSeal makes every batch that puts a key of span fail with ErrSealed, until RemoveSeal. Deletes still apply.
// It returns a timestamp at or above every put in span. Even if it fails, it seals the whole span or none of it.
func (client *Client) CreateSeal(ctx context.Context, span Span) (Timestamp, error) {
	response, err := callPurges(ctx, client, pb.PurgesClient.CreateSeal, newSealRequest(span))
	return Timestamp(response.GetTimestamp()), err
}

// RemoveSeal unseals every key of span, whichever calls sealed it. Even if it fails, it unseals the whole span or none of it.
func (client *Client) RemoveSeal(ctx context.Context, span Span) error {
	_, err := callPurges(ctx, client, pb.PurgesClient.RemoveSeal, newSealRequest(span))
	return err
}

func newSealRequest(span Span) *pb.SealRequest {
	id := &pb.RequestId{ClientId: rand.Uint64() | 1, Sequence: 1, Timestamp: uint64(NewTimestamp(time.Now()))}
	return &pb.SealRequest{Span: span.toProto(), Id: id}
}

// ListSeals returns the sealed keys of span, as sorted spans that neither overlap nor touch.
func (client *Client) ListSeals(ctx context.Context, span Span) (seals []Span, _ error) {
	ctx = client.bindContext(ctx)
	var parts []keyspan.Span
	for remaining := span.toProto(); remaining != nil; {
		page, err := callPurges(ctx, client, pb.PurgesClient.ListSeals, &pb.ListSealsRequest{Span: remaining})
		if err != nil {
			return nil, err
		}
		for _, seal := range page.GetSeals() {
			parts = append(parts, seal.GetKeySpan())
		}
		remaining = page.GetRemainingSpan()
	}
	for _, seal := range keyspan.Merge(parts) {
		seals = append(seals, convertSpan(pb.NewSpan(seal)))
	}
	return seals, nil
}
