package client

import (
	"context"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// SealSpans makes Write atomically seal the spans of the range deletes and remove all of their rows, so that they stay empty
// until RemoveSeal. The seal has the purge's name, or else its ID. The batch must have only range deletes, and no cutoff.
func (batch *Batch) SealSpans() { batch.getPurge().Seal = true }

// Seal is a span of one seal.
type Seal struct {
	// Name is empty if an earlier release has stored the seal. Only RemoveAllSeals ends such a seal.
	Name string
	Span Span
}

// CreateNamedSeal makes every batch that puts a key of span fail with ErrSealed, until RemoveSeal. Deletes still apply.
// It returns a timestamp at or above every put in span. Even if it fails, it seals the whole span or none of it.
// Calls with the same name extend one seal.
func (client *Client) CreateNamedSeal(ctx context.Context, name string, span Span) (Timestamp, error) {
	if name == "" {
		return 0, convertError(pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the name of the seal is empty"), nil)
	}
	return client.createSeal(ctx, newSealRequest(name, span))
}

// CreateSeal is CreateNamedSeal with a unique name, which ListNamedSeals returns.
func (client *Client) CreateSeal(ctx context.Context, span Span) (Timestamp, error) {
	return client.createSeal(ctx, newSealRequest("", span))
}

func (client *Client) createSeal(ctx context.Context, request *pb.SealRequest) (Timestamp, error) {
	response, err := callPurges(ctx, client, pb.PurgesClient.CreateSeal, request)
	return Timestamp(response.GetTimestamp()), err
}

// RemoveSeal ends the seal with that name within span, if there is one. A key that has another seal stays sealed.
// Even if it fails, it applies to the whole span or to none of it.
func (client *Client) RemoveSeal(ctx context.Context, name string, span Span) error {
	_, err := callPurges(ctx, client, pb.PurgesClient.RemoveSeal, newSealRequest(name, span))
	return err
}

// RemoveAllSeals is RemoveSeal for every seal in span, whichever calls created them.
func (client *Client) RemoveAllSeals(ctx context.Context, span Span) error {
	request := newSealRequest("", span)
	request.RemovesAll = true
	_, err := callPurges(ctx, client, pb.PurgesClient.RemoveSeal, request)
	return err
}

func newSealRequest(name string, span Span) *pb.SealRequest {
	return &pb.SealRequest{Name: name, Span: span.toProto(), Id: newChangeID()}
}

// newChangeID returns the ID of one call that changes seals or retention.
func newChangeID() *pb.RequestId {
	return &pb.RequestId{ClientId: rand.Uint64() | 1, Sequence: 1, Timestamp: uint64(NewTimestamp(time.Now()))}
}

// ListSeals returns the sealed keys of span, as sorted spans that neither overlap nor touch.
func (client *Client) ListSeals(ctx context.Context, span Span) (seals []Span, _ error) {
	list, err := client.readSealPages(ctx, span)
	var parts []keyspan.Span
	for _, seal := range list.GetSeals() {
		parts = append(parts, seal.GetKeySpan())
	}
	for _, seal := range keyspan.Merge(parts) {
		seals = append(seals, convertSpan(pb.NewSpan(seal)))
	}
	return seals, err
}

// ListNamedSeals returns the parts of the seals that lie in span, by start key and then by name.
func (client *Client) ListNamedSeals(ctx context.Context, span Span) (seals []Seal, _ error) {
	list, err := client.readSealPages(ctx, span)
	for _, seal := range pb.MergeNamedSeals(list.GetNamedSeals()) {
		seals = append(seals, Seal{Name: seal.Name, Span: convertSpan(seal.Span)})
	}
	return seals, err
}

// readSealPages returns the concatenation of all pages.
func (client *Client) readSealPages(ctx context.Context, span Span) (*pb.ListSealsResponse, error) {
	ctx = client.BindContext(ctx)
	list := &pb.ListSealsResponse{}
	for remaining := span.toProto(); remaining != nil; {
		page, err := callPurges(ctx, client, pb.PurgesClient.ListSeals, &pb.ListSealsRequest{Span: remaining})
		if err != nil {
			return nil, err
		}
		list.Seals, list.NamedSeals = append(list.Seals, page.GetSeals()...), append(list.NamedSeals, page.GetNamedSeals()...)
		remaining = page.GetRemainingSpan()
	}
	return list, nil
}
