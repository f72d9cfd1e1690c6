package stagetrace

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const linesPerSecond, maxBurstLineCount = 1, 10

// SlowLog logs the stages of slow requests. A line has no key, value or error message, which would outlast their erasure.
type SlowLog struct {
	logger       *slog.Logger
	threshold    time.Duration
	limiter      *rate.Limiter
	omittedCount atomic.Uint64
}

// NewSlowLog returns a log of the requests that take at least threshold, or nil if that is zero.
func NewSlowLog(logger *slog.Logger, threshold time.Duration) *SlowLog {
	if threshold == 0 {
		return nil
	}
	return &SlowLog{logger: logger, threshold: threshold, limiter: rate.NewLimiter(linesPerSecond, maxBurstLineCount)}
}

func (log *SlowLog) logRequest(trace *Trace, endTime time.Duration, operation string, code pb.ErrorCode) {
	if !log.limiter.AllowN(time.Unix(0, int64(endTime)), 1) {
		log.omittedCount.Add(1)
		return
	}
	fields := []any{"operation", operation, "duration", (endTime - trace.ArrivalTime).Round(time.Microsecond)}
	for stage, duration := range trace.listStages(endTime) {
		fields = append(fields, stage.String(), duration.Round(time.Microsecond))
	}
	if trace.shardID != 0 {
		fields = append(fields, "shard_id", uint64(trace.shardID))
	}
	if trace.user != "" {
		fields = append(fields, "user", trace.user)
	}
	if trace.clientID != 0 {
		fields = append(fields, "request_id", fmt.Sprintf("%016x-%d", trace.clientID, trace.sequence))
	}
	if code != 0 {
		fields = append(fields, "code", code.String())
	}
	if omittedCount := log.omittedCount.Swap(0); omittedCount > 0 {
		fields = append(fields, "omitted_count", omittedCount)
	}
	log.logger.Info("slow request", fields...)
}
