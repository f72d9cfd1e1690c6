package benchmarks

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

// caller is one way to reach the cluster. Reads return how many rows they found.
type caller interface {
	putRows(ctx context.Context, keys [][]byte, value []byte) error
	deleteRange(ctx context.Context, span client.Span) error
	getRow(ctx context.Context, key []byte) (rowCount int, err error)
	// scanRows reads every row if limit is zero.
	scanRows(ctx context.Context, span client.Span, limit int) (rowCount int, err error)
}

type goCaller struct{ client *client.Client }

func (caller goCaller) putRows(ctx context.Context, keys [][]byte, value []byte) error {
	var batch client.Batch
	for _, key := range keys {
		batch.Put(key, value)
	}
	_, err := caller.client.Write(ctx, &batch)
	return err
}

func (caller goCaller) deleteRange(ctx context.Context, span client.Span) error {
	_, err := caller.client.DeleteRange(ctx, span)
	return err
}

func (caller goCaller) getRow(ctx context.Context, key []byte) (int, error) {
	result, err := caller.client.Get(ctx, key, client.ReadOptions{})
	if result.Found {
		return 1, err
	}
	return 0, err
}

func (caller goCaller) scanRows(ctx context.Context, span client.Span, limit int) (rowCount int, _ error) {
	for _, err := range caller.client.Scan(ctx, span, client.ScanOptions{Limit: limit, Reverse: limit > 0}).All() {
		if err != nil {
			return rowCount, err
		}
		rowCount++
	}
	return rowCount, nil
}

// unaryCaller uses generated stubs, as a program in another language would. selectNode gets the
// request's first key.
type unaryCaller struct {
	selectNode func(key []byte) pb.KeyValueClient
}

func (caller unaryCaller) putRows(ctx context.Context, keys [][]byte, value []byte) error {
	request := &pb.WriteRequest{}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &pb.Mutation{Key: key, Value: value})
	}
	_, err := caller.selectNode(keys[0]).Write(ctx, request)
	return err
}

func (caller unaryCaller) deleteRange(ctx context.Context, span client.Span) error {
	node, spans := caller.selectNode(span.Start), []*pb.Span{{Start: span.Start, End: span.End}}
	cutoff, err := node.GetTimestamp(ctx, &pb.GetTimestampRequest{Spans: spans})
	if err == nil {
		_, err = node.Write(ctx, &pb.WriteRequest{RangeDeletes: spans, Cutoff: cutoff.Timestamp})
	}
	return err
}

func (caller unaryCaller) getRow(ctx context.Context, key []byte) (int, error) {
	response, err := caller.selectNode(key).Get(ctx, &pb.GetRequest{Key: key})
	if response.GetRow() != nil {
		return 1, err
	}
	return 0, err
}

func (caller unaryCaller) scanRows(ctx context.Context, span client.Span, limit int) (rowCount int, _ error) {
	request := &pb.ScanRequest{Span: &pb.Span{Start: span.Start, End: span.End}, Limit: uint32(limit), Reverse: limit > 0}
	for request.Span != nil && (limit == 0 || rowCount < limit) {
		response, err := caller.selectNode(request.Span.Start).Scan(ctx, request)
		if err != nil {
			return rowCount, err
		}
		rowCount += len(response.Rows)
		request.Span, request.ReadTimestamp = response.RemainingSpan, response.ReadTimestamp
	}
	return rowCount, nil
}

// commandCaller starts one process per call.
type commandCaller struct{ flags []string }

func (caller commandCaller) runCommand(ctx context.Context, stdin string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, os.Args[0], append(arguments, caller.flags...)...)
	var stderr bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(stdin), &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", arguments[0], err, stderr.Bytes())
	}
	return output, nil
}

func (caller commandCaller) countRows(ctx context.Context, arguments ...string) (int, error) {
	output, err := caller.runCommand(ctx, "", append(arguments, "--output=json")...)
	return bytes.Count(output, []byte(`"key"`)), err
}

func (caller commandCaller) putRows(ctx context.Context, keys [][]byte, value []byte) error {
	var lines strings.Builder
	for _, key := range keys {
		fmt.Fprintf(&lines, "{\"op\": \"put\", \"key\": \"%s\", \"value\": \"%s\"}\n", key, value)
	}
	_, err := caller.runCommand(ctx, lines.String(), "batch", "-")
	return err
}

func (caller commandCaller) deleteRange(ctx context.Context, span client.Span) error {
	_, err := caller.runCommand(ctx, "", "delete-range", "--start", string(span.Start), "--end", string(span.End), "--yes")
	return err
}

func (caller commandCaller) getRow(ctx context.Context, key []byte) (int, error) {
	return caller.countRows(ctx, "get", string(key))
}

func (caller commandCaller) scanRows(ctx context.Context, span client.Span, limit int) (int, error) {
	arguments := []string{"scan", "--start", string(span.Start), "--end", string(span.End)}
	if limit > 0 {
		arguments = append(arguments, "--reverse", "--limit", fmt.Sprint(limit))
	}
	return caller.countRows(ctx, arguments...)
}
