package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/session"
)

const (
	// A chunk is small enough not to delay the other writes of its shard.
	maxChunkRowCount = 2048
	maxChunkBytes    = 512 << 10
	// chunksPerNode is the number of chunks that one call of Load has in flight to a node.
	chunksPerNode = 4
)

// LoadOptions orders the rows of a load against the cluster's writes and deletions.
type LoadOptions struct {
	// AsOf is required. The rows already reflect every deletion at or before it, and every later one applies to them.
	AsOf Timestamp
	// DefaultOrigin is the origin of the rows without a Timestamp. Zero means AsOf.
	DefaultOrigin Timestamp
	// FillsAbsentKeys is for rows of unknown age, with the start of the load as AsOf. No present key is replaced,
	// so a key's first row that no deletion covers wins. The load fails if an earlier deletion may cover the row of an absent key.
	FillsAbsentKeys bool
	// OmitsCoveredRows makes FillsAbsentKeys leave out a row that a known deletion covers, instead of failing.
	OmitsCoveredRows bool
	// AllowsLostDeletes ignores the point deletes that a shard may have forgotten, instead of failing.
	AllowsLostDeletes bool
	// UndonePurgeIDs are purges that remove none of the rows. MarkPurgeUndone must have marked each.
	UndonePurgeIDs []string
	// IsDryRun returns the results or the refusal, but stores no row, and needs no marks. It needs cluster version 4.
	IsDryRun bool
}

// LoadResult describes a successful Load.
type LoadResult struct {
	// Results has the outcome of each row, in the order of the call.
	Results []pb.LoadResult
	// LoweredCount counts the rows whose origin was above LoadOptions.AsOf, and was lowered to it.
	LoweredCount int
	// Reads at or above Timestamp reflect all rows.
	Timestamp Timestamp
}

// loadChunk is one request of a load. rowIndexes are the positions of its rows in the call.
type loadChunk struct {
	rows       []*pb.Row
	rowIndexes []int
	byteCount  int
	response   *pb.LoadResponse
}

// Load stores rows with their Timestamp as origin: reads return it, and cutoffs compare with it. Of a key's rows that no deletion
// removes, the highest origin wins. A tie keeps the stored row, or else the first of rows.
//
// rows may have any number, order and shards, which are loaded in parallel. Load is idempotent and not atomic: after an error,
// some rows may be loaded. Options.Timeout applies to each chunk. The error is ErrBelowGCThreshold if a shard may have forgotten
// point deletes after AsOf, and ErrPreconditionFailed if such receipts have expired or FillsAbsentKeys has met a deletion.
func (client *Client) Load(ctx context.Context, rows []Row, options LoadOptions) (LoadResult, error) {
	ctx = client.BindContext(ctx)
	if err := client.checkDryRun(ctx, options.IsDryRun); err != nil {
		return LoadResult{}, err
	}
	template := &pb.LoadRequest{
		AsOf: uint64(options.AsOf), DefaultOrigin: uint64(options.DefaultOrigin), FillsAbsentKeys: options.FillsAbsentKeys,
		OmitsCoveredRows: options.OmitsCoveredRows, AllowLostDeletes: options.AllowsLostDeletes, UndonePurgeIds: options.UndonePurgeIDs,
		IsDryRun: options.IsDryRun,
	}
	result := LoadResult{Results: slices.Repeat([]pb.LoadResult{pb.LoadResult_LOAD_RESULT_SUPERSEDED}, len(rows))}
	messages := make([]pb.Row, len(rows))
	for index, row := range rows {
		message := &messages[index]
		message.Key, message.Value, message.Timestamp = row.Key, row.Value, uint64(row.Timestamp)
		if _, isLowered := template.GetOrigin(message); isLowered {
			result.LoweredCount++
		}
	}
	if len(rows) > chunksPerNode*maxChunkRowCount {
		_ = client.fetchRouteChanges(ctx) // No chunk reports an old route, which only makes a node forward it.
	}
	for candidates := groupRowsByKey(messages, template); len(candidates) > 0; {
		firstIndexes := make([]int, len(candidates))
		for position, indexes := range candidates {
			firstIndexes[position] = indexes[0]
		}
		if err := client.loadDistinctRows(ctx, messages, firstIndexes, template, &result); err != nil {
			return LoadResult{}, err
		}
		candidates = listRemainingCandidates(candidates, result.Results, options.FillsAbsentKeys)
	}
	return result, nil
}

// loadDistinctRows loads the rows at sortedIndexes, and records their outcomes in result.
func (client *Client) loadDistinctRows(ctx context.Context, rows []pb.Row, sortedIndexes []int, template *pb.LoadRequest, result *LoadResult) error {
	chunksByLeader := client.divideRows(ctx, rows, sortedIndexes)
	if err := client.sendChunks(ctx, chunksByLeader, template); err != nil {
		return err
	}
	for _, chunks := range chunksByLeader {
		for _, chunk := range chunks {
			result.Timestamp = max(result.Timestamp, Timestamp(chunk.response.Timestamp))
			for position, rowIndex := range chunk.rowIndexes {
				result.Results[rowIndex] = chunk.response.Results[position]
			}
		}
	}
	return nil
}

// listRemainingCandidates takes the rows of each key, of which the first has its result. It sets the results that follow
// from that one, and returns the other rows.
func listRemainingCandidates(candidates [][]int, results []pb.LoadResult, fillsAbsentKeys bool) (remaining [][]int) {
	for _, indexes := range candidates {
		switch first := results[indexes[0]]; {
		case len(indexes) == 1, first == pb.LoadResult_LOAD_RESULT_LOADED: // The others are superseded.
		case fillsAbsentKeys && (first == pb.LoadResult_LOAD_RESULT_PURGED || first == pb.LoadResult_LOAD_RESULT_DELETED):
			remaining = append(remaining, indexes[1:]) // A later row may be newer than the deletion.
		default:
			for _, index := range indexes[1:] {
				results[index] = first
			}
		}
	}
	return remaining
}

// groupRowsByKey returns the indexes of each key's rows, the preferred one first. The keys are in order.
func groupRowsByKey(rows []pb.Row, template *pb.LoadRequest) (groups [][]int) {
	indexes := make([]int, len(rows))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(left, right int) int {
		if order := bytes.Compare(rows[left].Key, rows[right].Key); order != 0 {
			return order
		}
		if template.FillsAbsentKeys { // A later row has the outcome that it would have in a later call.
			return cmp.Compare(left, right)
		}
		leftOrigin, _ := template.GetOrigin(&rows[left])
		rightOrigin, _ := template.GetOrigin(&rows[right])
		return cmp.Or(cmp.Compare(rightOrigin, leftOrigin), cmp.Compare(left, right))
	})
	start := 0
	for end := 1; end <= len(indexes); end++ {
		if end == len(indexes) || !bytes.Equal(rows[indexes[start]].Key, rows[indexes[end]].Key) {
			groups, start = append(groups, indexes[start:end]), end
		}
	}
	return groups
}

// divideRows groups the rows at sortedIndexes by the leader of their shard, which is zero if it is unknown.
func (client *Client) divideRows(ctx context.Context, rows []pb.Row, sortedIndexes []int) map[identity.NodeID][]*loadChunk {
	chunksByLeader := map[identity.NodeID][]*loadChunk{}
	var leader identity.NodeID
	var shardSpan *keyspan.Span
	findSegment := client.newSegmentFinder(ctx)
	for _, index := range sortedIndexes {
		row := &rows[index]
		if shardSpan == nil || !shardSpan.EndsAfter(row.Key) {
			segment := findSegment(row.Key)
			shardSpan, leader = &segment.Span, identity.NodeID(segment.Route.GetLeaderNodeId())
		}
		chunks := chunksByLeader[leader]
		if len(chunks) == 0 || len(chunks[len(chunks)-1].rows) == maxChunkRowCount || chunks[len(chunks)-1].byteCount >= maxChunkBytes {
			chunks = append(chunks, new(loadChunk))
			chunksByLeader[leader] = chunks
		}
		chunk := chunks[len(chunks)-1]
		chunk.rows, chunk.rowIndexes = append(chunk.rows, row), append(chunk.rowIndexes, index)
		chunk.byteCount += len(row.Key) + len(row.Value)
	}
	return chunksByLeader
}

// sendChunks sets the response of every chunk, or returns the first error. It sends none unless all are valid.
func (client *Client) sendChunks(ctx context.Context, chunksByLeader map[identity.NodeID][]*loadChunk, template *pb.LoadRequest) error {
	queues := map[identity.NodeID]chan *loadChunk{}
	for leader, chunks := range chunksByLeader {
		queues[leader] = make(chan *loadChunk, len(chunks))
		for _, chunk := range chunks {
			if failure := template.CopyWithRows(chunk.rows).Validate(); failure != nil {
				return convertError(failure, nil)
			}
			queues[leader] <- chunk
		}
		close(queues[leader])
	}
	group, ctx := errgroup.WithContext(ctx)
	for leader, queue := range queues {
		for range min(len(queue), chunksPerNode) {
			group.Go(func() (err error) {
				for chunk := range queue {
					chunk.response, err = client.sendFencedChunk(ctx, leader, template.CopyWithRows(chunk.rows))
					if err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// sendFencedChunk sends request, and then its rows whose fence was stale. Nobody does that for an abandoned attempt.
func (client *Client) sendFencedChunk(ctx context.Context, leader identity.NodeID, request *pb.LoadRequest) (*pb.LoadResponse, error) {
	ctx, cancel := client.limitContext(ctx)
	defer cancel()
	received, rows := &client.getBinding(ctx).received, request.Rows
	combined := &pb.LoadResponse{Results: slices.Repeat([]pb.LoadResult{pb.LoadResult_LOAD_RESULT_STALE_FENCE}, len(rows))}
	for len(request.Rows) > 0 {
		if !request.IsDryRun {
			request.FenceTimestamp = max(request.AsOf, received.getAfterTimestamp())
		}
		response, err := client.sendChunk(ctx, leader, request)
		if err != nil {
			return nil, err
		}
		received.observeTimestamp(response.Timestamp)
		client.findSession(ctx).updateToken(func(token *session.Token) {
			for _, row := range request.Rows {
				token.RaiseSpan(keyspan.FromKey(row.Key), response.Timestamp)
			}
		})
		combined.Timestamp, request = max(combined.Timestamp, response.Timestamp), request.CopyWithRows(nil)
		results := response.Results
		for index, previous := range combined.Results {
			if previous != pb.LoadResult_LOAD_RESULT_STALE_FENCE {
				continue
			}
			combined.Results[index], results = results[0], results[1:]
			if combined.Results[index] == pb.LoadResult_LOAD_RESULT_STALE_FENCE {
				request.Rows = append(request.Rows, rows[index])
			}
		}
	}
	return combined, nil
}

func (client *Client) sendChunk(ctx context.Context, leader identity.NodeID, request *pb.LoadRequest) (*pb.LoadResponse, error) {
	addresses := client.listRouteAddresses()
	client.routeMutex.RLock()
	preferred := client.connections[leader]
	client.routeMutex.RUnlock()
	if preferred != nil {
		others := slices.DeleteFunc(addresses, func(address string) bool { return address == preferred.address })
		addresses = slices.Insert(others, 0, preferred.address)
	}
	response, err := callService(ctx, client, addresses, pb.NewLoadsClient, pb.LoadsClient.LoadRows, request)
	if err == nil && len(response.GetResults()) != len(request.Rows) {
		return nil, newError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the response has %d results, expected %d",
			len(response.GetResults()), len(request.Rows))
	}
	return response, err
}
