package client

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// MultiGetOptions selects the state that MultiGet reads.
type MultiGetOptions struct {
	// Timestamp makes the read repeatable. If it is zero, the read sees every write acknowledged earlier.
	Timestamp Timestamp
	// Strict is as in ScanOptions.
	Strict bool
	// Unordered reads each key as a separate latest Get would. That takes the time of one read, but the results can be only
	// a part of a batch, and their ReadTimestamp is only an upper bound. It has no effect with a Timestamp, and excludes Strict.
	Unordered bool
}

// MultiGet reads 1 to 1,000 keys on any shards, at one timestamp, and returns a result for each, in the order of keys.
// It fails if the rows exceed 16 MiB. They share one buffer, which stays in memory while any is kept.
func (client *Client) MultiGet(ctx context.Context, keys [][]byte, options MultiGetOptions) ([]GetResult, error) {
	var span keyspan.Span
	if len(keys) > 0 {
		span.Start = keys[0]
	}
	request := &pb.Request{MultiGet: &pb.MultiGetRequest{
		Keys: keys, ReadTimestamp: uint64(options.Timestamp), Strict: options.Strict, Unordered: options.Unordered,
	}}
	response, err := client.fetchResponse(ctx, request, span)
	if err != nil {
		return nil, err
	}
	page, err := decodePage(response.Scan, nil)
	if err != nil {
		return nil, err
	}
	results := make([]GetResult, len(keys))
	for index, key := range keys {
		rowIndex, isFound := slices.BinarySearchFunc(page.Rows, key, func(row Row, key []byte) int { return bytes.Compare(row.Key, key) })
		if results[index] = (GetResult{Found: isFound, ReadTimestamp: page.ReadTimestamp}); isFound {
			results[index].Row = page.Rows[rowIndex]
		}
	}
	return results, nil
}

// fetchResponse runs a read, routed by span, and returns a copy of its response.
func (client *Client) fetchResponse(ctx context.Context, request *pb.Request, span keyspan.Span) (*pb.Response, error) {
	return client.fetchReadResponse(ctx, request, span, false)
}

// fetchReadResponse is fetchResponse for a read that may use the session of ctx.
func (client *Client) fetchReadResponse(ctx context.Context, request *pb.Request, span keyspan.Span, usesSession bool) (*pb.Response, error) {
	return waitForResult(ctx, client, func(done func(*pb.Response, error)) {
		call, err := client.newReadCall(ctx, request, span, usesSession)
		if err != nil {
			done(nil, err)
			return
		}
		call.done = func(response *pb.Response, err error) { done(proto.CloneOf(response), err) }
		call.startRead()
	})
}
