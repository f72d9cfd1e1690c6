package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestWriteWithManyMutationsIsRelayed(t *testing.T) {
	for _, mutationCount := range []int{1024, 1025} {
		t.Run(fmt.Sprint(mutationCount), func(t *testing.T) {
			runScenario(t, nil, func(scenario *scenario) {
				scenario.putKey(1, 1)
				voters := scenario.listVoters()
				leader, gateway := voters[0], voters[1]
				scenario.world.SetBlocked(leader.id, gateway.id, true)
				scenario.world.SetBlocked(gateway.id, leader.id, true)
				scenario.runFor(2 * time.Second)
				write := &pb.WriteRequest{}
				for index := range mutationCount {
					write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(makeKey(1), "x%05d", index), Delete: true})
				}
				var response *pb.Response
				gateway.process.Post(func() { gateway.node.Serve(&pb.Request{Write: write}, func(result *pb.Response) { response = result }) })
				scenario.runFor(20 * time.Second)
				require.NotNil(scenario.t, response)
				require.Nil(scenario.t, response.Error)
			})
		})
	}
}
