package shard

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	// maxDepartureCount, maxForeignPrefixBytes and foreignTimestampMask are part of the replicated format.
	maxDepartureCount     = 16
	maxForeignPrefixBytes = 64
	// foreignTimestampMask rounds timestamps up by at most 0.27 s, so that few cross-shard writes change the Exposure.
	foreignTimestampMask = 1<<28 - 1
	// foreignKeyLease is how far a record of foreign keys reaches past its command, so that the next writes need none of their own.
	// It is part of the replicated format, and exceeds the time in which a participant must log its part.
	foreignKeyLease = 4 * time.Second
)

// Exposure says which nodes besides its replicas may hold entries of a shard: former replicas, and those of the target of a
// merge. It also bounds the keys of other shards in those entries. It is immutable.
type Exposure = shardpb.Exposure

// editExposure gives state a copy of its Exposure, whose lists the caller may change.
func (state *State) editExposure() *Exposure {
	old := state.Exposure
	state.Exposure = &Exposure{
		UnlistedTimestamp: old.GetUnlistedTimestamp(), Departures: slices.Clone(old.GetDepartures()),
		ForeignKeys: slices.Clone(old.GetForeignKeys()),
	}
	return state.Exposure
}

func importExposure(metadata *shardpb.Metadata) *Exposure {
	if metadata.Exposure == nil {
		timestamp := metadata.HighestTimestamp
		return &Exposure{UnlistedTimestamp: timestamp, ForeignKeys: []*shardpb.Exposure_ForeignKeys{{Timestamp: timestamp}}}
	}
	return metadata.Exposure
}

// exposeToAllNodes records that any node may hold the rows through timestamp.
func (state *State) exposeToAllNodes(timestamp hlc.Timestamp) {
	exposure := state.editExposure()
	exposure.UnlistedTimestamp = max(exposure.UnlistedTimestamp, uint64(timestamp))
}

// recordDepartures lists the nodes of previous that the shard's descriptor has lost at timestamp.
func (state *State) recordDepartures(previous *pb.ShardDescriptor, timestamp hlc.Timestamp) {
	for _, member := range previous.Replicas {
		if state.Descriptor.FindReplica(member.GetNode()) != nil {
			continue
		}
		exposure := state.editExposure()
		departure := &shardpb.Exposure_Departure{NodeId: uint32(member.GetNode()), Generation: state.Descriptor.Generation}
		exposure.Departures = append(exposure.Departures, departure)
		if len(exposure.Departures) > maxDepartureCount {
			exposure.UnlistedTimestamp = max(exposure.UnlistedTimestamp, cmp.Or(exposure.Departures[0].Timestamp, uint64(timestamp)))
			exposure.Departures = exposure.Departures[1:]
		}
	}
}

// HasOpenDeparture reports whether the shard's leader should log NewRecordExposure.
func (state *State) HasOpenDeparture() bool {
	departures := state.Exposure.GetDepartures()
	return len(departures) > 0 && departures[len(departures)-1].Timestamp == 0
}

// NewRecordExposure returns the command of a leader that has applied state.
func (state *State) NewRecordExposure(isUnlisted bool) *shardpb.Command {
	record := &shardpb.RecordExposure{Generation: state.Descriptor.Generation, IsUnlisted: isUnlisted}
	return &shardpb.Command{Kind: &shardpb.Command_RecordExposure{RecordExposure: record}}
}

func (state *State) applyRecordExposure(record *shardpb.RecordExposure, timestamp hlc.Timestamp) {
	departures := state.editExposure().Departures
	for index, open := range departures {
		if open.Timestamp == 0 && open.Generation <= record.GetGeneration() {
			departures[index] = &shardpb.Exposure_Departure{NodeId: open.NodeId, Generation: open.Generation, Timestamp: uint64(timestamp)}
		}
	}
	if record.GetIsUnlisted() {
		state.exposeToAllNodes(timestamp)
	}
	if record != nil && record.ForeignPrefixLength != nil {
		state.leaseForeignKeys(*record.ForeignPrefixLength, timestamp)
	}
}

// recordForeignKeys records the keys outside the shard in write, which may be nil. Their own shards cannot do that: they
// never hear of a write that this one refuses. It stores no key, because a purge could not erase that.
func (state *State) recordForeignKeys(write *pb.WriteRequest, timestamp hlc.Timestamp) {
	if hasMutationOutside(write, state.Descriptor.GetKeySpan()) {
		state.leaseForeignKeys(state.computeForeignPrefixLength(write), timestamp)
	}
}

func hasMutationOutside(write *pb.WriteRequest, span keyspan.Span) bool {
	return slices.ContainsFunc(write.GetMutations(), func(mutation *pb.Mutation) bool { return !span.ContainsKey(mutation.Key) })
}

// MustRecordForeignKeys reports whether a leader must apply NewRecordForeignKeys before it logs write after an entry with
// previousTimestamp. No survivor may ever see the write's entry, whose erasure watermark is at most that timestamp.
func (state *State) MustRecordForeignKeys(write *pb.WriteRequest, previousTimestamp hlc.Timestamp) bool {
	return version.EarlyExposure.IsEnabled(state.ClusterVersion) && hasMutationOutside(write, state.GetLoggedSpan(previousTimestamp))
}

// NewRecordForeignKeys returns the command that records the keys of write outside the shard.
func (state *State) NewRecordForeignKeys(write *pb.WriteRequest) *shardpb.Command {
	record := &shardpb.RecordExposure{ForeignPrefixLength: new(state.computeForeignPrefixLength(write))}
	return &shardpb.Command{Kind: &shardpb.Command_RecordExposure{RecordExposure: record}}
}

// computeForeignPrefixLength returns the length of a prefix that each key of write outside the shard shares with one inside it.
func (state *State) computeForeignPrefixLength(write *pb.WriteRequest) uint32 {
	span, ownKey := state.Descriptor.GetKeySpan(), write.GetHomeKey()
	if !span.ContainsKey(ownKey) { // The entry follows a split.
		ownKey = span.Start
	}
	prefix := ownKey[:min(len(ownKey), maxForeignPrefixBytes)]
	for _, mutation := range write.Mutations {
		for !bytes.HasPrefix(mutation.Key, prefix) && !span.ContainsKey(mutation.Key) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return uint32(len(prefix))
}

func (state *State) leaseForeignKeys(prefixLength uint32, timestamp hlc.Timestamp) {
	if version.EarlyExposure.IsEnabled(state.ClusterVersion) {
		timestamp = timestamp.Add(foreignKeyLease)
	}
	state.addForeignKeys(prefixLength, uint64(timestamp)|foreignTimestampMask)
}

func (state *State) addForeignKeys(prefixLength uint32, timestamp uint64) {
	for _, foreign := range state.Exposure.GetForeignKeys() {
		if foreign.PrefixLength <= prefixLength && foreign.Timestamp >= timestamp {
			return
		}
	}
	exposure := state.editExposure()
	exposure.ForeignKeys = slices.DeleteFunc(exposure.ForeignKeys, func(foreign *shardpb.Exposure_ForeignKeys) bool {
		return foreign.PrefixLength >= prefixLength && foreign.Timestamp <= timestamp
	})
	index := sort.Search(len(exposure.ForeignKeys), func(index int) bool { return exposure.ForeignKeys[index].PrefixLength > prefixLength })
	added := &shardpb.Exposure_ForeignKeys{PrefixLength: prefixLength, Timestamp: timestamp}
	exposure.ForeignKeys = slices.Insert(exposure.ForeignKeys, index, added)
}

// IsExposedTo reports whether node may hold rows or entries of the shard although it has reached watermark.
func (state *State) IsExposedTo(node identity.NodeID, watermark hlc.Timestamp) bool {
	return state.Descriptor.FindReplica(node) != nil || state.Exposure.GetUnlistedTimestamp() >= uint64(watermark) ||
		slices.ContainsFunc(state.Exposure.GetDepartures(), func(departure *shardpb.Exposure_Departure) bool {
			return departure.NodeId == uint32(node) && (departure.Timestamp == 0 || departure.Timestamp >= uint64(watermark))
		})
}

// GetLoggedSpan returns a span that contains the shard's, and the keys of the writes that it has logged from watermark on.
// After a split, only the union of the results of all parts does.
func (state *State) GetLoggedSpan(watermark hlc.Timestamp) keyspan.Span {
	span := state.Descriptor.GetKeySpan()
	for _, foreign := range state.Exposure.GetForeignKeys() {
		if foreign.Timestamp >= uint64(watermark) {
			return span.ExtendToPrefixes(int(foreign.PrefixLength))
		}
	}
	return span
}
