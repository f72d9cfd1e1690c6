// Package importer streams files, and the rows that a purge has removed, into the cluster's loads.
// The servers decide the outcome of each row, so an importer may be killed or repeated at any time.
package importer

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

// Counts says what became of the rows. Lowered overlaps the others.
type Counts struct {
	Loaded     uint64 `json:"loaded"`
	Superseded uint64 `json:"superseded"`
	Deleted    uint64 `json:"deleted"`
	Purged     uint64 `json:"purged"`
	Sealed     uint64 `json:"sealed"`
	Lowered    uint64 `json:"lowered"`
}

// GetTotal returns the number of rows.
func (counts Counts) GetTotal() uint64 {
	return counts.Loaded + counts.Superseded + counts.Deleted + counts.Purged + counts.Sealed
}

// AddResultCounts takes the number of rows with each pb.LoadResult, by its value.
func (counts *Counts) AddResultCounts(resultCounts []uint64) {
	totals := map[pb.LoadResult]*uint64{
		pb.LoadResult_LOAD_RESULT_LOADED: &counts.Loaded, pb.LoadResult_LOAD_RESULT_SUPERSEDED: &counts.Superseded,
		pb.LoadResult_LOAD_RESULT_DELETED: &counts.Deleted, pb.LoadResult_LOAD_RESULT_PURGED: &counts.Purged,
		pb.LoadResult_LOAD_RESULT_SEALED: &counts.Sealed,
	}
	for result, count := range resultCounts {
		if total := totals[pb.LoadResult(result)]; total != nil {
			*total += count
		}
	}
}

// Progress covers the batches that are finished. Other rows may be loaded too.
type Progress struct {
	Counts
	// DoneCount is the number of leading rows that a rerun of a single file may skip. It ends before the first sealed row.
	DoneCount uint64
	// SealedKey is that of the first sealed row.
	SealedKey []byte
}

// loadFunc is Client.Load.
type loadFunc func(context.Context, []client.Row, client.LoadOptions) (client.LoadResult, error)

// loader holds what the concurrent streams of one command share.
type loader struct {
	loadRows loadFunc
	// limiter counts the bytes of keys and values. It is nil without a rate limit.
	limiter *rate.Limiter
	// maxBatchBytes bounds one batch of one stream.
	maxBatchBytes int
	// onProgress is called after each batch, with mutex held.
	onProgress func(Progress)

	mutex    sync.Mutex
	progress Progress
}

// totalBatchBytes is divided among the streams, each of which holds maxActiveBatchCount batches and the one that it reads.
const totalBatchBytes = 32 << 20

// newLoader returns a loader for streamCount concurrent streams. A bytesPerSecond of zero means no limit.
func newLoader(loadRows loadFunc, streamCount int, bytesPerSecond int64, onProgress func(Progress)) *loader {
	created := &loader{loadRows: loadRows, maxBatchBytes: totalBatchBytes / max(streamCount, 2), onProgress: onProgress}
	if bytesPerSecond > 0 {
		const batchesPerSecond = 10
		created.maxBatchBytes = int(min(int64(created.maxBatchBytes), bytesPerSecond/batchesPerSecond+1))
		created.limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), created.maxBatchBytes)
	}
	return created
}

// waitForRate returns once byteCount more bytes may be sent.
func (loader *loader) waitForRate(ctx context.Context, byteCount int) (err error) {
	for ; loader.limiter != nil && byteCount > 0 && err == nil; byteCount -= loader.maxBatchBytes {
		err = loader.limiter.WaitN(ctx, min(byteCount, loader.maxBatchBytes))
	}
	return err
}

func (loader *loader) recordResult(rows []client.Row, result client.LoadResult, isFileStart bool) {
	loader.mutex.Lock()
	defer loader.mutex.Unlock()
	progress := &loader.progress
	progress.Lowered += uint64(result.LoweredCount)
	for index, outcome := range result.Results {
		switch outcome {
		case pb.LoadResult_LOAD_RESULT_LOADED:
			progress.Loaded++
		case pb.LoadResult_LOAD_RESULT_DELETED:
			progress.Deleted++
		case pb.LoadResult_LOAD_RESULT_PURGED:
			progress.Purged++
		case pb.LoadResult_LOAD_RESULT_SEALED:
			progress.Sealed++
			if progress.SealedKey == nil {
				progress.SealedKey = rows[index].Key
			}
		default:
			progress.Superseded++
		}
		if isFileStart && progress.Sealed == 0 {
			progress.DoneCount++
		}
	}
	loader.onProgress(*progress)
}

// newInputError reports a bad flag or file.
func newInputError(format string, arguments ...any) error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}
