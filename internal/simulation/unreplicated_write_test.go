package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// An application repeats a batch long after its commit. The leader of its home shard stops before any follower has the entry.
func TestReceiptWaitsForTheUnreplicatedWriteOfAStoppedLeader(t *testing.T) {
	runAbsenceScenario(t, func(scenario *scenario, absent *machine) {
		batch := scenario.makePuts(8, 1)
		batch.Precondition = &pb.Precondition{Key: makeKey(1), IfAbsent: true} // It selects the home shard.
		value := batch.Mutations[0].Value
		require.Nil(t, scenario.tryWrite(batch))
		scenario.runFor(3 * scenario.erasureDeadline)
		require.Zero(t, absent.countValue(value))
		scenario.transferLeader(firstShard, absent)
		scenario.world.SetFilter(func(from, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
			return from != absent.id || channel != transport.ChannelReplica || !bytes.Contains(payload, value[:len(marker{})])
		})
		repeated := &pb.WriteRequest{Mutations: batch.Mutations, Precondition: batch.Precondition}
		absent.process.Post(func() { absent.node.Serve(&pb.Request{Write: repeated}, func(*pb.Response) {}) })
		require.True(t, scenario.runUntil(func() bool { return absent.countValue(value) > 0 }, time.Second))
		scenario.requireDelayedErasure(absent, batch)
	})
}
