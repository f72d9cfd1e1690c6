package shard

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// maxDepartureCount, maxHomePrefixBytes and homeTimestampMask are part of the replicated format.
	maxDepartureCount  = 16
	maxHomePrefixBytes = 64
	// homeTimestampMask rounds timestamps up by at most 0.27 s, so that few cross-shard writes change the Exposure.
	homeTimestampMask = 1<<28 - 1
)

// Exposure says which nodes besides its replicas may hold rows of a shard: former replicas, those of the home shards of its
// cross-shard writes, and those of the target of a merge. Its erasure need not wait for any other node. It is immutable.
type Exposure = shardpb.Exposure

// editExposure gives state a copy of its Exposure, whose lists the caller may change.
func (state *State) editExposure() *Exposure {
	old := state.Exposure
	state.Exposure = &Exposure{
		UnlistedTimestamp: old.GetUnlistedTimestamp(), Departures: slices.Clone(old.GetDepartures()), Homes: slices.Clone(old.GetHomes()),
	}
	return state.Exposure
}

func importExposure(metadata *shardpb.Metadata) *Exposure {
	if metadata.Exposure == nil {
		return &Exposure{UnlistedTimestamp: metadata.HighestTimestamp}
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
}

// recordHome records that the home shard of a part that commits has logged its mutations. It stores no key, because a purge
// could not erase that.
func (state *State) recordHome(prepared *PreparedWrite, commit hlc.Timestamp) {
	prefix := prepared.HomeKey[:min(len(prepared.HomeKey), maxHomePrefixBytes)]
	for _, mutation := range prepared.Part.GetMutations() {
		for !bytes.HasPrefix(mutation.Key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	if len(prepared.Part.GetMutations()) > 0 {
		state.addHomes(uint32(len(prefix)), uint64(commit)|homeTimestampMask)
	}
}

func (state *State) addHomes(prefixLength uint32, timestamp uint64) {
	for _, homes := range state.Exposure.GetHomes() {
		if homes.PrefixLength <= prefixLength && homes.Timestamp >= timestamp {
			return
		}
	}
	exposure := state.editExposure()
	exposure.Homes = slices.DeleteFunc(exposure.Homes, func(homes *shardpb.Exposure_Homes) bool {
		return homes.PrefixLength >= prefixLength && homes.Timestamp <= timestamp
	})
	index := sort.Search(len(exposure.Homes), func(index int) bool { return exposure.Homes[index].PrefixLength > prefixLength })
	exposure.Homes = slices.Insert(exposure.Homes, index, &shardpb.Exposure_Homes{PrefixLength: prefixLength, Timestamp: timestamp})
}

// IsExposedTo reports whether node may hold rows of the shard, other than through GetHomeSpan, although it has reached watermark.
func (state *State) IsExposedTo(node identity.NodeID, watermark hlc.Timestamp) bool {
	return state.Descriptor.FindReplica(node) != nil || state.Exposure.GetUnlistedTimestamp() >= uint64(watermark) ||
		slices.ContainsFunc(state.Exposure.GetDepartures(), func(departure *shardpb.Exposure_Departure) bool {
			return departure.NodeId == uint32(node) && (departure.Timestamp == 0 || departure.Timestamp >= uint64(watermark))
		})
}

// GetHomeSpan returns a span that contains the shard's, and the home keys of its writes that have committed from watermark on.
func (state *State) GetHomeSpan(watermark hlc.Timestamp) keyspan.Span {
	span := state.Descriptor.GetKeySpan()
	for _, homes := range state.Exposure.GetHomes() {
		if homes.Timestamp >= uint64(watermark) {
			return span.ExtendToPrefixes(int(homes.PrefixLength))
		}
	}
	return span
}
