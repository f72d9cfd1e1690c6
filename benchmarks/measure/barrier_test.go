package main

import (
	"encoding/json"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/workload"
)

func connectBarriers(machineCount int) []*barrier {
	barriers := []*barrier{{isFirst: true}}
	for range machineCount - 1 {
		first := barriers[0]
		accepted, dialed := net.Pipe()
		first.connections, first.decoders = append(first.connections, accepted), append(first.decoders, json.NewDecoder(accepted))
		barriers = append(barriers, &barrier{connections: []net.Conn{dialed}, decoders: []*json.Decoder{json.NewDecoder(dialed)}})
	}
	return barriers
}

func TestFirstMachineGathersResultsAndAllLearnOfAFailure(t *testing.T) {
	loads := []*loadResult{
		{Intervals: []nodeInterval{{Address: "a"}}},
		{Intervals: []nodeInterval{{Address: "b"}}},
		{Machines: []generatorMachine{{Reports: []*workload.Report{{ViolationCount: 1}}}}},
	}
	outcomes := make(chan bool)
	for index, barrier := range connectBarriers(len(loads)) {
		go func() {
			hasFailure, err := barrier.gatherResults(loads[index])
			outcomes <- hasFailure && err == nil
		}()
	}
	for range loads {
		require.True(t, <-outcomes)
	}
	require.Len(t, loads[0].Intervals, 2)
	require.Equal(t, 1, loads[0].mergeReports().ViolationCount)
}

func TestEndedMachineFailsTheWait(t *testing.T) {
	for endedIndex := range 2 {
		barriers := connectBarriers(2)
		require.NoError(t, barriers[endedIndex].connections[0].Close())
		require.ErrorContains(t, barriers[1-endedIndex].waitForMachines(), "has ended")
	}
}
