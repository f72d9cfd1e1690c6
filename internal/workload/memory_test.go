package workload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

// memoryDatabase keeps only the latest state, and fails reads at other timestamps.
type memoryDatabase struct {
	// keepsTies injects a bug: a row at the cutoff survives.
	keepsTies bool
	// unknownOutcomePeriod, if positive, fails every such write; every other one of those applies.
	unknownOutcomePeriod int

	mutex      sync.Mutex
	rows       btree.Map[string, client.Row]
	timestamp  client.Timestamp
	writeCount int
}

func (database *memoryDatabase) StartWrite(_ context.Context, write *Write, done func(client.WriteResult, error)) {
	done(database.applyWrite(write))
}

func (database *memoryDatabase) applyWrite(write *Write) (result client.WriteResult, err error) {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	if result.Cutoff = write.Cutoff; !write.WrittenBefore.IsZero() {
		result.Cutoff = client.NewTimestamp(write.WrittenBefore)
	} else if write.Cutoff == 0 && len(write.RangeDeletes) > 0 {
		result.Cutoff = max(database.timestamp, 1)
	}
	if write.IfTimestamp != 0 {
		if row, _ := database.rows.Get(string(write.Mutations[0].Key)); row.Timestamp != write.IfTimestamp {
			return result, &client.Error{Code: pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED}
		}
	}
	database.writeCount++
	if period := database.unknownOutcomePeriod; period > 0 && database.writeCount%period == 0 {
		if err = client.ErrOutcomeUnknown; database.writeCount%(2*period) == 0 {
			return result, err
		}
	}
	database.timestamp = max(database.timestamp+1, client.NewTimestamp(time.Now()))
	for _, span := range write.RangeDeletes {
		for _, row := range database.listRows(span, false, -1) {
			if row.Timestamp < result.Cutoff || (row.Timestamp == result.Cutoff && !database.keepsTies) {
				database.rows.Delete(string(row.Key))
			}
		}
	}
	for _, mutation := range write.Mutations {
		if mutation.IsDelete {
			database.rows.Delete(string(mutation.Key))
		} else {
			database.rows.Set(string(mutation.Key), client.Row{Key: slices.Clone(mutation.Key), Value: slices.Clone(mutation.Value), Timestamp: database.timestamp})
		}
	}
	if err == nil {
		result.CommitTimestamp = database.timestamp
	}
	return result, err
}

func (database *memoryDatabase) listRows(span client.Span, isReverse bool, limit int) (rows []client.Row) {
	start, end := string(span.Start), string(span.End)
	visit := func(key string, row client.Row) bool {
		if start <= key && key < end {
			rows = append(rows, row)
		}
		return start <= key && key <= end && len(rows) != limit
	}
	if isReverse {
		database.rows.Descend(end, visit)
	} else {
		database.rows.Ascend(start, visit)
	}
	return rows
}

func (database *memoryDatabase) StartScan(_ context.Context, span client.Span, options client.ScanOptions, done func(client.Page, error)) {
	database.mutex.Lock()
	page := client.Page{Rows: database.listRows(span, options.Reverse, options.Limit), ReadTimestamp: database.timestamp, Remaining: span}
	database.mutex.Unlock()
	if options.Timestamp != 0 && options.Timestamp != page.ReadTimestamp {
		done(client.Page{}, client.ErrBelowGCThreshold)
		return
	}
	if page.HasMore = len(page.Rows) == options.Limit; page.HasMore && options.Reverse {
		page.Remaining.End = page.Rows[options.Limit-1].Key
	} else if page.HasMore {
		page.Remaining.Start = append(slices.Clone(page.Rows[options.Limit-1].Key), 0)
	}
	done(page, nil)
}

func (database *memoryDatabase) StartGet(ctx context.Context, key []byte, options client.ReadOptions, done func(client.GetResult, error)) {
	span := client.NewSpan(key, append(slices.Clone(key), 0))
	database.StartScan(ctx, span, client.ScanOptions{Timestamp: options.Timestamp, Limit: 2}, func(page client.Page, err error) {
		result := client.GetResult{ReadTimestamp: page.ReadTimestamp, Found: len(page.Rows) > 0}
		if result.Found {
			result.Row = page.Rows[0]
		}
		done(result, err)
	})
}

func (*memoryDatabase) ListReplicas(context.Context, client.Span) []uint32 { return nil }

// GetCPUTime charges one millisecond per write.
func (database *memoryDatabase) GetCPUTime(context.Context) (time.Duration, error) {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return time.Duration(database.writeCount) * time.Millisecond, nil
}
