package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/manifest"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// encodeUnsealedResults returns an encoding that does not depend on which clients are sealed.
func encodeUnsealedResults(state *State, table *resultTable) string {
	unsealed := resultTable{threshold: table.threshold, expired: table.expired, clients: table.clients}
	unsealed.clients.slots = slices.Clone(table.clients.slots)
	for slot := range table.sealed.listSlots {
		for clientID, client := range slot.listClients {
			unsealed.clients.putClient(clientID, client)
		}
	}
	return string(encodeMetadata(state, &unsealed))
}

func encodeUnsealedMetadata(machine *Machine) string {
	return encodeUnsealedResults(machine.GetState(), &machine.results)
}

// copyResultTable returns the table after a split, a restart or a snapshot. No stored record may have a value hash at gcThreshold.
func copyResultTable(t *testing.T, table *resultTable, random *rand.Rand, gcThreshold hlc.Timestamp) resultTable {
	var joined []byte
	for _, segment := range table.sealed.listStoredSegments() {
		joined = append(joined, segment.Data...)
	}
	encoded := encodeMetadata(new(State), table)
	metadata, err := DecodeMetadata(append(joined, encoded...))
	require.NoError(t, err)
	for _, record := range metadata.Clients {
		for _, result := range record.Results {
			require.False(t, result.ValueHash != 0 && hlc.Timestamp(result.Timestamp) <= gcThreshold)
		}
	}
	if random.IntN(3) == 0 {
		return importResultTable(metadata, sealedResults{})
	}
	metadata, err = DecodeMetadata(encoded)
	require.NoError(t, err)
	if random.IntN(2) == 0 {
		return importResultTable(metadata, table.sealed.shareSegments())
	}
	var sealed sealedResults
	require.NoError(t, sealed.importSegments(table.sealed.listStoredSegments()))
	return importResultTable(metadata, sealed)
}

func TestSealingChangesNoAnswer(t *testing.T) {
	applyRequest := func(table *resultTable, id tombstone.RequestID, lowestUnanswered uint64, now hlc.Timestamp) storedResult {
		client := table.observeRequest(id, lowestUnanswered)
		result, isFound := table.findResult(client, id)
		if !isFound {
			table.storeResult(client, id, storedResult{timestamp: now, fingerprint: Fingerprint{1, uint32(now)}})
		}
		return result
	}
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 1))
		newTable := func() resultTable { return importResultTable(&shardpb.Metadata{}, sealedResults{}) }
		expected, actual, sibling := newTable(), newTable(), newTable()
		expected.activeClientLimit = 1 << 30
		var ids []tombstone.RequestID
		var gcThreshold hlc.Timestamp
		for now := hlc.Timestamp(10_000); now < 40_000; now++ {
			actual.activeClientLimit = []int{3, 20, 200}[seed%3]
			age := hlc.Timestamp(random.IntN(50 << seed))
			id := tombstone.RequestID{ClientID: random.Uint64(), Sequence: uint64(now), Timestamp: now - age}
			if choice := random.IntN(4); choice < 2 && len(ids) > 0 {
				earlier := ids[len(ids)-1-random.IntN(min(len(ids), 1<<random.IntN(15)))]
				if id.ClientID = earlier.ClientID; choice == 0 {
					id = earlier
				}
			}
			ids = append(ids, id)
			expectedResult, _ := expected.findResult(expected.findClient(id), id)
			actualResult, _ := actual.findResult(actual.findClient(id), id)
			require.Equal(t, expectedResult, actualResult)
			lowestUnanswered := id.Sequence * random.Uint64N(2)
			applyRequest(&sibling, ids[random.IntN(len(ids))], 0, now)
			require.Equal(t, applyRequest(&expected, id, lowestUnanswered, now), applyRequest(&actual, id, lowestUnanswered, now))
			if random.IntN(3000) == 0 {
				bound := now - hlc.Timestamp(random.IntN(5000))
				gcThreshold = max(gcThreshold, now-hlc.Timestamp(random.IntN(5000)))
				for _, table := range []*resultTable{&expected, &actual} {
					table.expireResults(bound, now)
					table.clearValueHashes(gcThreshold)
				}
			}
			if random.IntN(2000) == 0 {
				copied := copyResultTable(t, &actual, random, gcThreshold)
				sibling, actual = actual, copied
				isEqual := encodeUnsealedResults(new(State), &expected) == encodeUnsealedResults(new(State), &actual)
				require.True(t, isEqual, "seed %d at timestamp %d", seed, now)
			}
		}
		require.NotZero(t, expected.threshold)
	}
}

func TestExpiryOfASkippedSegmentStillRaisesExistingBounds(t *testing.T) {
	table := importResultTable(&shardpb.Metadata{
		RequestThreshold: 50, ExpiredRequests: []*shardpb.ExpiredRequests{{ClientId: 1, Sequence: 1, Timestamp: 100}},
	}, sealedResults{})
	table.activeClientLimit = 1
	table.observeRequest(tombstone.RequestID{ClientID: 1, Sequence: 9, Timestamp: 40}, 9)
	table.observeRequest(tombstone.RequestID{ClientID: 2, Sequence: 1, Timestamp: 200}, 0)
	table.expireResults(150, 0)
	require.True(t, table.isExpired(tombstone.RequestID{ClientID: 1, Sequence: 8, Timestamp: 90}))
}

func TestExpiryFreesTheIndexAndAsksForACheckpoint(t *testing.T) {
	const clientCount = 10 * maxSegmentClientCount
	table := importResultTable(new(shardpb.Metadata), sealedResults{})
	unexpired := tombstone.RequestID{ClientID: clientCount + 1, Sequence: 1, Timestamp: 200}
	table.storeResult(table.observeRequest(unexpired, 0), unexpired, storedResult{timestamp: 7})
	for clientID := range uint64(clientCount) {
		id := tombstone.RequestID{ClientID: clientID + 1, Sequence: 1, Timestamp: 100}
		table.storeResult(table.observeRequest(id, 0), id, storedResult{})
	}
	publishedBytes := table.sealed.unpublishedBytes
	table.sealed.unpublishedBytes = 0

	table.expireResults(150, 0)
	assert.InEpsilon(t, publishedBytes, table.sealed.unpublishedBytes, 0.01)
	require.Len(t, table.sealed.groups, 1)
	assert.Equal(t, 1, len(table.sealed.groups[0].slotIndexes))
	result, _ := table.findResult(table.findClient(unexpired), unexpired)
	require.EqualValues(t, 7, result.timestamp)
}

func TestCheckpointsAndSplitsShareSealedResults(t *testing.T) {
	const clientCount = 5*maxSegmentClientCount + 1
	node := newTestNode(t, 0)
	machine := node.machines[firstShardID]
	applyEntry := func(builder *EntryBuilder) {
		state := machine.GetState()
		_, err := machine.Apply([]raft.Entry{{Index: state.AppliedIndex + 1, Data: builder.Finish(state.HighestTimestamp + 1)}}, false)
		require.NoError(t, err)
	}
	for clientID := range uint64(clientCount) {
		var builder EntryBuilder
		id := &pb.RequestId{ClientId: clientID + 1, Sequence: 1}
		builder.AddWrite(&pb.WriteRequest{Id: id, Mutations: []*pb.Mutation{{Key: []byte("a")}}})
		applyEntry(&builder)
	}
	getManifestBytes := func() int { return len(node.files.ReadFile("/data/" + manifest.FileName)) }
	unpublishedBytes := machine.GetResultStats().UnpublishedBytes
	node.writeCheckpoint(firstShardID)
	require.InEpsilon(t, getManifestBytes(), unpublishedBytes, 0.01)
	require.Zero(t, machine.GetResultStats().UnpublishedBytes)

	node.crashAndReopen()
	machine = node.machines[firstShardID]
	node.writeCheckpoint(firstShardID)
	var builder EntryBuilder
	builder.AddCommand(&shardpb.Command{Kind: &shardpb.Command_Split{Split: &shardpb.Split{
		Generation: 1, Keys: [][]byte{[]byte("m")}, ShardIds: []uint64{firstShardID + 1},
	}}})
	applyEntry(&builder)
	require.InEpsilon(t, getManifestBytes(), unpublishedBytes, 0.01)
	node.crashAndReopen()
	require.InEpsilon(t, getManifestBytes(), unpublishedBytes, 0.01)
	require.Len(t, node.machines, 2)
	for _, part := range node.machines {
		for clientID := uint64(1); clientID <= clientCount; clientID++ {
			id := tombstone.RequestID{ClientID: clientID, Sequence: 1}
			result, _ := part.FindResult(part.GetState(), id, func() Fingerprint { return Fingerprint{} })
			require.Equal(t, clientID, result.Write.GetCommitTimestamp())
		}
	}
}
