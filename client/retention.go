package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// KeepForever exempts a span from the retention policies around it.
const KeepForever time.Duration = 1<<63 - 1

// RetentionPolicy removes the rows of its span whose timestamp is older than Keep, except where an inner policy applies.
type RetentionPolicy struct {
	// ID is new after each change. The receipts of the policy's purges have it.
	ID   string
	Span Span
	Keep time.Duration
	// Timestamp is the commit timestamp of the change.
	Timestamp Timestamp
}

// RetentionOptions restricts or extends a change of retention.
type RetentionOptions struct {
	// AllowLarge permits a shortening above the limits of a purge.
	AllowLarge bool
	// RefuseShortening makes a change that shortens the retention of a key fail with ErrPreconditionFailed.
	RefuseShortening bool
	// IfPolicyID, unless it is empty, makes the change fail likewise if the span's policy has another ID.
	IfPolicyID string
}

// SetRetention adds a policy, or replaces that of the same span. keep is a whole number of seconds, or KeepForever. The spans of
// policies must be nested or disjoint. Once it returns, no purge of the previous policy commits. Even if it fails, it applies
// to the whole span or to none of it.
func (client *Client) SetRetention(ctx context.Context, span Span, keep time.Duration, options RetentionOptions) (RetentionPolicy, error) {
	request := options.newRequest(span)
	switch {
	case keep == KeepForever:
		request.KeepsForever = true
	case keep <= 0 || keep%time.Second != 0:
		return RetentionPolicy{}, convertError(pb.NewInvalidError("keep is %v, expected a positive whole number of seconds", keep), nil)
	default:
		request.KeepSeconds = uint64(keep / time.Second)
	}
	response, err := callService(ctx, client, client.listRouteAddresses(), pb.NewRetentionClient, pb.RetentionClient.SetRetention, request)
	if err != nil {
		return RetentionPolicy{}, err
	}
	return convertPolicy(response.Policy), nil
}

// SetRetentions calls SetRetention for each span, many at a time and in any order, and returns the first error. After one,
// any of the spans may have its policy. A repetition completes the others, and gives those a new ID.
func (client *Client) SetRetentions(ctx context.Context, spans []Span, keep time.Duration, options RetentionOptions) error {
	const maxCallerCount = 512
	ctx, closePool := withChannelPool(client.BindContext(ctx))
	defer closePool()
	group, ctx := errgroup.WithContext(ctx)
	// Each caller has its own part of spans, so that a sorted list keeps all shards busy.
	callerCount := min(len(spans), maxCallerCount)
	for callerIndex := range callerCount {
		group.Go(func() error {
			for index := callerIndex * len(spans) / callerCount; index < (callerIndex+1)*len(spans)/callerCount; index++ {
				if _, err := client.SetRetention(ctx, spans[index], keep, options); err != nil {
					return fmt.Errorf("set the policy of span %d of %d: %w", index+1, len(spans), err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// RemoveRetention removes the policy of exactly span, if it has one. The enclosing policy, which may be shorter, then governs its keys.
func (client *Client) RemoveRetention(ctx context.Context, span Span, options RetentionOptions) error {
	request := options.newRequest(span)
	_, err := callService(ctx, client, client.listRouteAddresses(), pb.NewRetentionClient, pb.RetentionClient.RemoveRetention, request)
	return err
}

func (options RetentionOptions) newRequest(span Span) *pb.ChangeRetentionRequest {
	return &pb.ChangeRetentionRequest{
		Span: span.toProto(), Id: newChangeID(),
		AllowLarge: options.AllowLarge, RefusesShortening: options.RefuseShortening, IfPolicyId: options.IfPolicyID,
	}
}

// ListRetention yields the policies that overlap span, by start key and the outer one first. An error is the last element.
func (client *Client) ListRetention(ctx context.Context, span Span) iter.Seq2[RetentionPolicy, error] {
	return func(yield func(RetentionPolicy, error) bool) {
		ctx, request := client.BindContext(ctx), &pb.ListRetentionRequest{Span: span.toProto()}
		for {
			page, err := callService(ctx, client, client.listRouteAddresses(), pb.NewRetentionClient, pb.RetentionClient.ListRetention, request)
			if err != nil {
				yield(RetentionPolicy{}, err)
				return
			}
			for _, policy := range page.Policies {
				if !yield(convertPolicy(policy), nil) {
					return
				}
			}
			if len(page.NextPageToken) == 0 {
				return
			}
			request = &pb.ListRetentionRequest{Span: request.Span, PageToken: page.NextPageToken}
		}
	}
}

func convertPolicy(policy *pb.RetentionPolicy) RetentionPolicy {
	converted := RetentionPolicy{ID: policy.Id, Span: convertSpan(policy.Span), Keep: KeepForever, Timestamp: Timestamp(policy.Timestamp)}
	if policy.KeepSeconds != 0 {
		converted.Keep = time.Duration(policy.KeepSeconds) * time.Second
	}
	return converted
}
