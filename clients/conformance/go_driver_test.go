package conformance_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/wilvane/tidemark/client"
)

// errorCodes is ordered, because an error can match several.
var errorCodes = []struct {
	kind error
	code string
}{
	{client.ErrClusterReplaced, "CLUSTER_REPLACED"},
	{client.ErrOutcomeUnknown, "OUTCOME_UNKNOWN"},
	{client.ErrCutoffTimeout, "CUTOFF_TIMEOUT"},
	{client.ErrInvalidArgument, "INVALID_ARGUMENT"},
	{client.ErrPreconditionFailed, "PRECONDITION_FAILED"},
	{client.ErrSealed, "SEALED"},
	{client.ErrUnavailable, "UNAVAILABLE"},
}

type goDriver struct {
	t         *testing.T
	db        *client.Client
	readEvent func() (client.Event, error, bool)
}

func (driver *goDriver) handleRequest(request request) response {
	result, err := driver.callMethod(driver.t.Context(), request)
	if err == nil {
		return result
	}
	result = response{Error: "DRIVER", Message: err.Error(), Cutoff: result.Cutoff}
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
		result.Timestamp, result.PreconditionIndex = uint64(failure.Timestamp), failure.PreconditionIndex
	}
	for _, candidate := range errorCodes {
		if errors.Is(err, candidate.kind) {
			result.Error = candidate.code
			break
		}
	}
	return result
}

func (driver *goDriver) callMethod(ctx context.Context, request request) (result response, err error) {
	db, key, timestamp := driver.db, []byte(request.Key), client.Timestamp(request.Timestamp)
	span, readOptions := client.NewPrefixSpan(key), client.ReadOptions{Timestamp: timestamp}
	switch request.Call {
	case "connect":
		return result, driver.connectClient(ctx, request)
	case "write":
		written, err := db.Write(ctx, buildBatch(request.Operations))
		return response{Timestamp: uint64(written.CommitTimestamp), Cutoff: uint64(written.Cutoff), PurgeID: written.PurgeID, AlreadyRun: written.AlreadyRun}, err
	case "get":
		found, err := db.Get(ctx, key, readOptions)
		return convertResults(found), err
	case "multi_get":
		var keys [][]byte
		for _, key := range request.Keys {
			keys = append(keys, []byte(key))
		}
		found, err := db.MultiGet(ctx, keys, client.MultiGetOptions{Timestamp: timestamp})
		return convertResults(found...), err
	case "scan":
		for found, err := range db.Scan(ctx, span, client.ScanOptions{Timestamp: timestamp, Limit: request.Limit, Reverse: request.Reverse}).All() {
			if err != nil {
				return result, err
			}
			result.Rows = append(result.Rows, convertRow(found))
		}
		return result, nil
	case "count_rows":
		counted, err := db.CountRows(ctx, span, readOptions)
		return response{Count: int64(counted.RowCount)}, err
	case "get_counter":
		counter, err := db.GetCounter(ctx, key, readOptions)
		return response{Count: counter.Total, Timestamp: uint64(counter.Since)}, err
	case "get_receipt":
		receipt, err := db.GetNamedPurge(ctx, request.Name)
		return response{Timestamp: receipt.GetCommitTimestamp(), Cutoff: receipt.GetCutoff(), PurgeID: receipt.GetId()}, err
	case "create_hold":
		_, err := db.CreateHold(ctx, request.Name, span)
		return result, err
	case "release_hold":
		_, err := db.ReleaseHold(ctx, request.Name)
		return result, err
	case "list_holds":
		holds, err := db.ListHolds(ctx)
		for _, hold := range holds {
			result.Names = append(result.Names, hold.Name)
		}
		return result, err
	case "read_feed":
		return driver.readFeed(ctx, span, timestamp)
	}
	return result, fmt.Errorf("unknown method %q", request.Call)
}

func (driver *goDriver) connectClient(ctx context.Context, request request) (err error) {
	driver.db, err = client.Dial(ctx, client.Options{
		Endpoints:     request.Endpoints,
		Timeout:       time.Duration(request.TimeoutMs) * time.Millisecond,
		CutoffTimeout: time.Duration(request.CutoffTimeoutMs) * time.Millisecond,
	})
	if err == nil {
		driver.t.Cleanup(func() { _ = driver.db.Close() })
	}
	return err
}

// readFeed returns the changes until timestamp is resolved. The first call opens the feed, and later ones continue it.
func (driver *goDriver) readFeed(ctx context.Context, span client.Span, timestamp client.Timestamp) (result response, _ error) {
	if driver.readEvent == nil {
		var closeFeed func()
		driver.readEvent, closeFeed = iter.Pull2(driver.db.Watch(ctx, span, client.WatchOptions{}))
		driver.t.Cleanup(closeFeed)
	}
	for {
		next, err, isOpen := driver.readEvent()
		if err != nil || !isOpen || next.Operation == client.OperationResolved && next.Timestamp >= timestamp {
			return result, err
		}
		if next.Operation == client.OperationDeleteRange {
			next.Key, next.Value = next.Span.Start, []byte(next.PurgeID)
		}
		if next.Operation != client.OperationResolved {
			result.Events = append(result.Events, event{string(next.Operation), row{decodeLatin1(next.Key), decodeLatin1(next.Value), uint64(next.Timestamp)}})
		}
	}
}

func buildBatch(operations []operation) *client.Batch {
	var batch client.Batch
	for _, operation := range operations {
		key, value := []byte(operation.Key), []byte(operation.Value)
		switch operation.Type {
		case "put":
			batch.Put(key, value)
		case "put_stamped":
			batch.PutStamped([]byte(operation.Key+client.TimestampPlaceholder), value, len(key), client.NoTimestamp)
		case "add":
			batch.Add(key, operation.Number)
		case "delete":
			batch.Delete(key)
		case "delete_range":
			batch.DeleteRange(client.NewPrefixSpan(key))
		case "require_absent":
			batch.RequireAbsent(key)
		case "require_timestamp":
			batch.RequireTimestamp(key, client.Timestamp(operation.Number))
		case "set_cutoff":
			batch.SetCutoff(client.Timestamp(operation.Number))
		case "set_purge_name":
			batch.SetPurgeName(operation.Value)
		case "seal_spans":
			batch.SealSpans()
		}
	}
	return &batch
}

func convertResults(results ...client.GetResult) response {
	rows := make([]*row, len(results))
	for index, result := range results {
		if result.Found {
			rows[index] = convertRow(result.Row)
		}
	}
	return response{Rows: rows}
}

func convertRow(found client.Row) *row {
	return &row{decodeLatin1(found.Key), decodeLatin1(found.Value), uint64(found.Timestamp)}
}

func decodeLatin1(encoded []byte) string {
	runes := make([]rune, len(encoded))
	for index, value := range encoded {
		runes[index] = rune(value)
	}
	return string(runes)
}
