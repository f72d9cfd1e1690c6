package shard

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// ExportFrozenMetadata returns a MergeStep's source_metadata. The machine's state is frozen before and after the call.
func (machine *Machine) ExportFrozenMetadata(frozen *State) (metadata []byte) {
	machine.results.mutex.Lock()
	defer machine.results.mutex.Unlock()
	for _, segment := range append(machine.results.sealed.listStoredSegments(), frozen.listRuleSegments()...) {
		metadata = append(metadata, segment.Data...)
	}
	return append(metadata, encodeMetadata(frozen, &machine.results)...)
}

// RemoveValueHashes returns a result of ExportFrozenMetadata without the hashes of the writes through timestamp, and whether any remain.
// It also removes the keys of the log gaps, which rely on the step's watermark too.
func RemoveValueHashes(metadata []byte, timestamp hlc.Timestamp) (_ []byte, hasHash bool, _ error) {
	decoded, err := DecodeMetadata(metadata)
	if err != nil {
		return nil, false, err
	}
	decoded.LogGaps = LogGaps(decoded.LogGaps).RemoveSpansThrough(hlc.MaxTimestamp)
	latestRecords := getLatestRecords(decoded)
	decoded.Clients = slices.DeleteFunc(decoded.Clients, func(record *shardpb.ClientResults) bool { return latestRecords[record.ClientId] != record })
	for _, record := range decoded.Clients {
		for _, result := range record.Results {
			if hlc.Timestamp(result.Timestamp) <= timestamp {
				result.ValueHash = 0
			}
			hasHash = hasHash || result.ValueHash != 0
		}
	}
	return shardpb.MustMarshal(decoded), hasHash, nil
}

// getLatestRecords omits the superseded records of each client ID.
func getLatestRecords(metadata *shardpb.Metadata) map[uint64]*shardpb.ClientResults {
	latestRecords := map[uint64]*shardpb.ClientResults{}
	for _, record := range metadata.Clients {
		latestRecords[record.ClientId] = record
	}
	return latestRecords
}

// EstimateMetadataBytes estimates the size of the SpanRules and the deduplication results.
func (machine *Machine) EstimateMetadataBytes() int64 {
	table := &machine.results
	table.mutex.Lock()
	defer table.mutex.Unlock()
	byteCount := table.getStats().MemoryBytes - table.sealed.getMemoryBytes()
	for _, segment := range append(table.sealed.listStoredSegments(), machine.GetState().listRuleSegments()...) {
		byteCount += int64(len(segment.Data))
	}
	return byteCount
}

// ReadFrozenState returns the state in a result of ExportFrozenMetadata, with its SpanRules, and the decoded metadata.
func ReadFrozenState(metadata []byte) (*State, *shardpb.Metadata, error) {
	decoded, err := DecodeMetadata(metadata)
	if err != nil {
		return nil, nil, fmt.Errorf("read the source of a merge: %w", err)
	}
	source := importState(decoded)
	rules, err := importSpanRules(nil, decoded)
	if err != nil {
		return nil, nil, fmt.Errorf("read the seals and policies of shard %d: %w", source.Descriptor.Id, err)
	}
	source.SpanRules = rules.clipRules(source.Descriptor.GetKeySpan())
	return source, decoded, nil
}

// addSourceMetadata adds the state of a frozen source to merged and to the machine's results.
func (machine *Machine) addSourceMetadata(merged *State, finish *shardpb.MergeStep) error {
	source, decoded, err := ReadFrozenState(finish.SourceMetadata)
	if err != nil {
		return err
	}
	if source.HasUnresolvedWrites() || len(source.Receipts)+len(source.PendingSplits) > 0 {
		return fmt.Errorf("shard %d is the source of a merge, but has an unresolved write, a receipt or a pending split", source.Descriptor.Id)
	}
	merged.LogGaps, source.LogGaps = AddForeignPurges(merged.LogGaps, source.LogGaps, finish)
	merged.addSourceState(source)
	machine.results.addSourceResults(decoded)
	machine.results.clearValueHashes(merged.GCThreshold)
	return nil
}

func (state *State) addSourceState(source *State) {
	state.GCThreshold = max(state.GetReadThreshold(), source.GetReadThreshold())
	state.RequestedGCThreshold = max(state.RequestedGCThreshold, source.RequestedGCThreshold)
	state.DeleteThreshold = max(state.DeleteThreshold, source.DeleteThreshold)
	state.FirstPointDelete = min(state.FirstPointDelete, source.FirstPointDelete)
	state.FirstRangeDelete = min(state.FirstRangeDelete, source.FirstRangeDelete)
	state.UndonePurgeIDs = state.UndonePurgeIDs.AddIDs(source.UndonePurgeIDs)
	state.addNamedRuns(source.NamedRuns)
	state.addClockOffsets(source.ClockOffsets)
	if source.Restore.GetId() > state.Restore.GetId() || source.Restore.GetTimestamp() > state.Restore.GetTimestamp() {
		state.Restore = source.Restore
	}
	state.HighestCutoff = max(state.HighestCutoff, source.HighestCutoff)
	state.exposeToAllNodes(source.HighestTimestamp)
	for _, foreign := range source.Exposure.GetForeignKeys() {
		state.addForeignKeys(foreign.PrefixLength, foreign.Timestamp)
	}
	state.raiseClusterVersion(source.ClusterVersion)
	state.RequestPolicy = shardpb.MergeRequestPolicies(state.RequestPolicy, source.RequestPolicy)
	state.GCPolicy = joinGCPolicies(state.GCPolicy.ClipTo(source.Descriptor.GetKeySpan()), source.GetOwnGCPolicy())
	state.addRemovedBounds(source)
	state.mergeBoundary(source)
	state.addSourceGaps(source)
	state.Seals = state.Seals.AppendSet(source.Seals)
	state.Retention = state.Retention.AppendSet(source.Retention, source.Descriptor.Start)
	state.SealRemovalTimestamp = max(state.SealRemovalTimestamp, source.SealRemovalTimestamp)
	state.SealRemovals = slices.Concat(state.SealRemovals, source.SealRemovals)
	slices.SortStableFunc(state.SealRemovals, func(left, right *shardpb.SealRemoval) int { return bytes.Compare(left.Start, right.Start) })
	for len(state.SealRemovals) > maxSealRemovalCount {
		state.SealRemovals = mergeClosestRemovals(state.SealRemovals)
	}
}

// GetOwnGCPolicy returns GCPolicy without the holds and load jobs of the keys that the shard has split off.
func (state *State) GetOwnGCPolicy() *shardpb.GCPolicy {
	return state.GCPolicy.ClipTo(state.Descriptor.GetKeySpan())
}

// joinGCPolicies combines two policies that have the same effect. The result has the lower version: a later policy
// that only one shard has logged may have a hold on the other's keys, so the merged shard must still accept it.
func joinGCPolicies(older, newer *shardpb.GCPolicy) *shardpb.GCPolicy {
	if older.GetVersion() > newer.GetVersion() {
		older, newer = newer, older
	}
	joined := proto.CloneOf(older)
	for index := range min(len(older.GetHolds()), len(newer.GetHolds())) {
		if record := joined.Holds[index]; record.HistoryStart != 0 {
			record.HistoryStart = max(record.HistoryStart, newer.Holds[index].HistoryStart)
		}
	}
	return joined
}

// addSourceResults makes the table answer or refuse every request that source does. Of two results with one
// sequence, it keeps a commit. A retry of the other write is then refused.
func (table *resultTable) addSourceResults(source *shardpb.Metadata) {
	latestRecords := getLatestRecords(source)
	for _, clientID := range slices.Sorted(maps.Keys(latestRecords)) {
		copied := importClient(latestRecords[clientID])
		id := tombstone.RequestID{ClientID: clientID, Sequence: copied.lowestUnanswered, Timestamp: copied.highestRequestTimestamp}
		client := table.observeRequest(id, copied.lowestUnanswered)
		for result := range copied.results.listResults {
			if own, isFound := client.results.findResult(result.sequence); isFound && own.code != pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
				table.mutex.Lock()
				client.results.replaceResult(result)
				table.mutex.Unlock()
			}
			id.Sequence, id.Timestamp = result.sequence, result.requestTimestamp
			table.storeResult(client, id, result)
		}
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.threshold = max(table.threshold, hlc.Timestamp(source.RequestThreshold))
	for clientID, bounds := range importExpired(source.ExpiredRequests) {
		own := table.expired[clientID]
		table.expired[clientID] = expiredRequests{max(own.sequence, bounds.sequence), max(own.timestamp, bounds.timestamp)}
	}
	table.limitExpiredClients()
}

// replaceResult replaces the result that has the same sequence.
func (list *resultList) replaceResult(result storedResult) {
	blockIndex, position, _ := list.searchSequence(result.sequence)
	list.blocks[blockIndex][position] = result
}
