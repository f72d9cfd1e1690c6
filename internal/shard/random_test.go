package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// randomHistory issues script lines as a coordinator would, interleaved, repeated and delayed, with
// timestamps so dense that different shards tie.
type randomHistory struct {
	*script
	// commits holds the commit timestamp of each request, by its id option.
	commits map[string]uint64
	// isCrossShard marks the requests whose versions are ordered by request ID.
	isCrossShard map[string]bool
}

func (history *randomHistory) drawKey() string { return string(rune('a' + history.random.IntN(8))) }

func (history *randomHistory) logLine(shardID, lowerBound uint64, format string, arguments ...any) string {
	timestamp := max(uint64(history.getState(shardID).HighestTimestamp), lowerBound) + 1 + history.random.Uint64N(2)
	return history.runLine(fmt.Sprintf("%d %s shard:%d", timestamp, fmt.Sprintf(format, arguments...), shardID))
}

func (history *randomHistory) recordResult(id, result string) {
	if fields := strings.Fields(result); fields[0] == "commit" {
		commit := history.parseNumber(fields[1])
		require.Equal(history.t, cmp.Or(history.commits[id], commit), commit, "request %s committed twice", id)
		history.commits[id] = commit
	} else if result == "pending" {
		history.isCrossShard[id] = true
	}
}

func (history *randomHistory) sendWrite() {
	id, first, second := fmt.Sprint(len(history.requests)+1), history.drawKey(), history.drawKey()
	first, second = min(first, second), max(first, second)
	home, cutoff := history.findShard([]byte(first)), uint64(0)
	operations := []string{first + "=" + id, "-" + first, first + "=" + id + " if:" + first + "@absent"}[history.random.IntN(3)]
	if history.random.IntN(4) == 0 {
		highest := uint64(history.getState(history.findShard([]byte(second))).HighestTimestamp)
		cutoff = max(highest, 6) - history.random.Uint64N(5)
		operations = fmt.Sprintf("[%s,%s0) cutoff:%d", first, second, cutoff)
	} else if first != second {
		operations += " " + second + "=" + id
	}
	history.recordResult(id, history.logLine(home, cutoff, "write %s id:%s", operations, id))
}

// advanceWrite takes the next step of a pending write's two-phase commit.
func (history *randomHistory) advanceWrite(home uint64, pending *PendingWrite) {
	id, highestPrepared := fmt.Sprint(pending.GetRequestID().Sequence), uint64(0)
	for _, shardID := range history.listShardIDs() {
		state := history.getState(shardID)
		prepared := state.FindPrepared(pending.GetRequestID())
		switch {
		case pending.IsDecided() && prepared != nil:
			history.logLine(shardID, pending.CommitTimestamp, "resolve id:%s commit:%d", id, pending.CommitTimestamp)
			return
		case !pending.IsDecided() && prepared == nil && shardpb.ClipWrite(pending.Request, state.Descriptor.GetKeySpan()) != nil:
			history.logLine(shardID, pending.Request.Cutoff, "prepare id:%s", id)
			return
		}
		highestPrepared = max(highestPrepared, prepared.GetTimestamp())
	}
	verb := []string{"commit", "commit", "commit", "abort"}[history.random.IntN(4)]
	if pending.IsDecided() {
		verb = "finish"
	}
	history.recordResult(id, history.logLine(home, highestPrepared, "%s id:%s", verb, id))
}

// readNaively evaluates the rule over the committed requests.
func (history *randomHistory) readNaively(span keyspan.Span, readTimestamp uint64) string {
	ids := slices.SortedFunc(maps.Keys(history.commits), func(first, second string) int {
		getRank := func(id string) uint64 {
			if history.isCrossShard[id] {
				return history.parseNumber(id)
			}
			return 0
		}
		return cmp.Or(cmp.Compare(history.commits[first], history.commits[second]), cmp.Compare(getRank(first), getRank(second)))
	})
	rows := map[string]*pb.Row{}
	for _, id := range ids {
		if history.commits[id] > readTimestamp {
			break
		}
		request := history.requests[id]
		for _, deleted := range request.RangeDeletes {
			maps.DeleteFunc(rows, func(_ string, row *pb.Row) bool {
				return deleted.GetKeySpan().ContainsKey(row.Key) && row.Timestamp <= request.Cutoff
			})
		}
		for _, mutation := range request.Mutations {
			if delete(rows, string(mutation.Key)); !mutation.Delete && span.ContainsKey(mutation.Key) {
				rows[string(mutation.Key)] = &pb.Row{Key: mutation.Key, Value: mutation.Value, Timestamp: history.commits[id]}
			}
		}
	}
	var formatted []string
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		formatted = append(formatted, formatRow(rows[key]))
	}
	return cmp.Or(strings.Join(formatted, " "), "none")
}

func (history *randomHistory) runStep() (isReadServed bool) {
	shardIDs := history.listShardIDs()
	shardID := shardIDs[history.random.IntN(len(shardIDs))]
	state := history.getState(shardID)
	switch choice := history.random.IntN(100); {
	case choice < 50 && len(state.Pending) > 0:
		history.advanceWrite(shardID, state.Pending[history.random.IntN(len(state.Pending))])
	case choice < 20 || len(history.requests) == 0:
		history.sendWrite()
	case choice < 56:
		id := fmt.Sprint(1 + history.random.IntN(len(history.requests)))
		request := history.requests[id]
		history.recordResult(id, history.logLine(history.findShard(request.GetHomeKey()), request.Cutoff, "retry id:%s", id))
	case choice < 64:
		history.sendWrite()
	case choice < 70:
		history.logLine(shardID, 0, "gc %d", state.HighestTimestamp.Add(-8))
	case choice < 73 && len(shardIDs) < 4:
		history.logLine(shardID, 0, "split %s", history.drawKey())
	default:
		span, readTimestamp := state.Descriptor.GetKeySpan(), state.HighestTimestamp-min(state.HighestTimestamp, hlc.Timestamp(history.random.IntN(10)))
		actual := history.readSpan(shardID, span, readTimestamp)
		if isReadServed = actual != "UNAVAILABLE" && !strings.HasPrefix(actual, "BELOW_GC_THRESHOLD"); isReadServed {
			require.Equal(history.t, history.readNaively(span, uint64(readTimestamp)), actual, "read of %s at %d", span, readTimestamp)
		}
	}
	return isReadServed
}

func TestRandomHistoriesMatchTheRule(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			history := &randomHistory{script: newScript(t, seed), commits: map[string]uint64{}, isCrossShard: map[string]bool{}}
			servedCount := 0
			for range 400 {
				if history.runStep() {
					servedCount++
				}
			}
			history.requireEqualMetadata()
			require.Greater(t, servedCount, 20)
			require.NotEmpty(t, history.isCrossShard)
		})
	}
}
