package simulation

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

// storeVersion1Claim replaces the claim of write with the one that format version 1 stored, and returns its fingerprint.
func (scenario *scenario) storeVersion1Claim(gateway *machine, write *pb.WriteRequest) []byte {
	t, key, claim := scenario.t, []byte("purge/claim/"+write.Purge.Name), &purgepb.Claim{}
	currentKey := receipt.ClaimRow.MakeKey(write.Purge.Name)
	serveSystem := func(request *pb.Request) *pb.Response {
		response, err := scenario.serveSystemRequest(gateway, request)
		require.NoError(t, err)
		return response
	}
	encoded, err := (&pb.WriteRequest{RangeDeletes: write.RangeDeletes, Mutations: write.Mutations}).MarshalVT()
	require.NoError(t, err)
	hash := sha256.Sum256(encoded)
	require.NoError(t, claim.UnmarshalVT(serveSystem(&pb.Request{Get: &pb.GetRequest{Key: currentKey}}).Get.Row.Value))
	encoded, err = (&purgepb.Claim{Fingerprint: hash[:], Cutoff: claim.Cutoff, Id: claim.Id}).MarshalVT()
	require.NoError(t, err)
	serveSystem(&pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{
		{Key: key, Value: encoded},
		{Key: currentKey, Delete: true},
		{Key: []byte("purge-unchecked-through"), Delete: true},
		{Key: []byte("purge-value-hashes-removed"), Delete: true},
	}}})
	return hash[:]
}

func TestNameOfFormatVersion1KeepsNoHashOfErasedValues(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		t, batch, rangeDelete := scenario.t, scenario.makeBatch("batch", 1), scenario.makePurge("range delete", 1)
		require.Nil(t, scenario.serveWrite(gateway, batch).Error)
		require.Nil(t, scenario.serveWrite(gateway, rangeDelete).Error)
		scenario.runFor(2 * time.Second) // The publisher writes the claims again.
		hash := scenario.storeVersion1Claim(gateway, batch)
		scenario.storeVersion1Claim(gateway, rangeDelete)
		scenario.restartAhead(0)
		scenario.runFor(5 * time.Second)

		require.ErrorContains(t, scenario.serveWrite(gateway, scenario.makeBatch("batch", 1)).Error, "release 0.1.0")
		require.True(t, scenario.serveWrite(gateway, scenario.makePurge("range delete", 1)).Write.GetAlreadyRun())
		scenario.eraseKeys(gateway, 2, 9)
		for _, machine := range scenario.machines {
			for _, name := range machine.disk.ListFiles() {
				require.False(t, bytes.Contains(machine.disk.ReadFile(name), hash), "file %s of node %d has the hash", name, machine.id)
			}
		}
	})
}
