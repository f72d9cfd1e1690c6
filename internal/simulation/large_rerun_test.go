package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
)

func TestRerunOfALargeBatchComparesItsValuesInFewRequests(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		const putCount = 10_000
		makeLargeBatch := func() *pb.WriteRequest {
			write := scenario.makePurge("job", 1)
			for index := range putCount {
				write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(makeKey(2+index%2*7), "/%05d", index), Value: []byte("v")})
			}
			return write
		}
		require.Nil(t, scenario.serveWrite(gateway, makeLargeBatch()).Error)
		for range 2 { // Within the history, and after it.
			readCount := 0
			scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
				if request.Request.GetGet() != nil || request.Request.GetMultiGet() != nil {
					readCount++
				}
				return false
			})
			require.True(t, scenario.serveWrite(gateway, makeLargeBatch()).Write.GetAlreadyRun())
			require.True(t, 0 < readCount && readCount < putCount/100, "readCount is %d", readCount)
			for _, index := range []int{0, 1_500, putCount - 1} {
				require.ErrorContains(t, scenario.serveWrite(gateway, replaceValue(makeLargeBatch(), index)).Error, "a value differs")
			}
			scenario.eraseKeys(gateway, 3, 8)
		}
	})
}

func TestRerunIsComparedWithValuesAboveTheLimitOfAMultiGet(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		makeBatch := func(valueBytes int) *pb.WriteRequest {
			write := scenario.makePurge("job", 1)
			for index := range 100 {
				write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(makeKey(2), "/%05d", index), Value: make([]byte, valueBytes)})
			}
			return write
		}
		require.Nil(t, scenario.serveWrite(gateway, makeBatch(1)).Error)
		// Once the first versions have left the history, a comparison reads these.
		for _, put := range makeBatch(pb.MaxMultiGetBytes / 99).Mutations[1:] {
			require.Nil(t, scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{put}}).Error)
		}
		scenario.eraseKeys(gateway, 3, 8)
		require.True(t, scenario.serveWrite(gateway, makeBatch(1)).Write.GetAlreadyRun())
		require.ErrorContains(t, scenario.serveWrite(gateway, makeBatch(2)).Error, "a value differs")
	})
}
