package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

// requireFreeName fails unless a run named name removes a row that is written now.
func (scenario *scenario) requireFreeName(gateway *machine, write *pb.WriteRequest, keyIndex int) {
	write.Id = scenario.makePurge("").Id
	write.Cutoff = scenario.servePut(gateway, keyIndex)
	preview, failure := scenario.previewPurge(gateway, write)
	require.Nil(scenario.t, failure)
	require.False(scenario.t, preview.IsInterrupted)
	write.Cutoff = 0
	require.Nil(scenario.t, scenario.serveWrite(gateway, write).Error)
	require.False(scenario.t, scenario.hasRow(gateway, keyIndex))
}

func TestPurgeWithARefusedRequestIDChangesNothing(t *testing.T) {
	for _, offset := range []time.Duration{11 * time.Minute, -11 * time.Minute} {
		for _, options := range []*pb.PurgeOptions{{Seal: true}, {Name: "job"}, {Name: "job", Seal: true}} {
			t.Run(fmt.Sprintf("%v, name=%s, seal=%t", offset, options.Name, options.Seal), func(t *testing.T) {
				runNamedScenario(t, func(scenario *scenario, gateway *machine) {
					scenario.servePut(gateway, 1)
					write := scenario.makePurge("", 1, 8)
					write.Purge, write.Id.Timestamp = options, uint64(hlc.Timestamp(write.Id.Timestamp).Add(offset))
					require.ErrorContains(scenario.t, scenario.serveWrite(gateway, write).Error, "id.timestamp")
					require.True(scenario.t, scenario.hasRow(gateway, 1))
					scenario.requireFreeName(gateway, scenario.makePurge(options.Name, 1, 8), 8)
				})
			})
		}
	}
}

// sendToFullDisk sends write while three disks are full.
func (scenario *scenario) sendToFullDisk(gateway *machine, write *pb.WriteRequest) {
	fullMachines := scenario.machines[2:5]
	for _, full := range fullMachines {
		filler, err := full.disk.Create(dataDirectory + "/filler")
		require.NoError(scenario.t, err)
		require.NoError(scenario.t, filler.Truncate(60<<20))
		full.disk.SetCapacity(64 << 20)
	}
	scenario.runFor(3 * time.Second)
	for _, index := range []int{0, 9} { // An idle leader learns of the full disk from its next entry.
		scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(index), Delete: true}}})
	}
	scenario.runFor(time.Second)
	require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_DISK_FULL, scenario.serveWrite(gateway, write).Error.GetCode())
	for _, full := range fullMachines {
		full.disk.SetCapacity(memfs.DefaultCapacityBytes)
		require.NoError(scenario.t, full.disk.Remove(dataDirectory+"/filler"))
	}
	scenario.runFor(3 * time.Second)
}

func TestNamedBatchThatAFullDiskRefusesLeavesTheNameAsItWas(t *testing.T) {
	for _, putIndex := range []int{2, 8} { // The put is on the home shard, and then on a participant.
		makeBatch := func(scenario *scenario) *pb.WriteRequest {
			write := scenario.makePurge("job", 1)
			write.Mutations = []*pb.Mutation{{Key: makeKey(putIndex)}}
			return write
		}
		t.Run(fmt.Sprint("free, key ", putIndex), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				refused := makeBatch(scenario)
				scenario.sendToFullDisk(gateway, refused)
				require.NotNil(scenario.t, scenario.serveWrite(gateway, refused).Error, "a delayed duplicate must not commit")
				scenario.requireFreeName(gateway, makeBatch(scenario), 1)
			})
		})
		t.Run(fmt.Sprint("interrupted, key ", putIndex), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				scenario.interruptAfterClaim(gateway, makeBatch(scenario))
				scenario.servePut(gateway, 1)
				scenario.sendToFullDisk(gateway, makeBatch(scenario))
				require.Nil(scenario.t, scenario.serveWrite(gateway, makeBatch(scenario)).Error)
				require.True(scenario.t, scenario.hasRow(gateway, 1))
			})
		})
	}
}

func TestNamedPurgeThatIsRefusedAfterAnAbortFreesItsName(t *testing.T) {
	for _, refusal := range []string{"full disk", "limit"} {
		t.Run(refusal, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				write := scenario.makePurge("job", 1, 8)
				write.Mutations, write.Cutoff = []*pb.Mutation{{Key: makeKey(2)}}, scenario.servePut(gateway, 1)
				scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetPrepare() != nil })
				require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_ABORTED, scenario.serveWrite(gateway, write).Error.GetCode())
				scenario.world.SetFilter(nil)
				write.Id.Sequence++ // The client retries within the same call.
				if refusal == "limit" {
					scenario.limitPurgesToOneShard(gateway)
					require.ErrorContains(scenario.t, scenario.serveWrite(gateway, write).Error, "limit")
					write.Purge.AllowLarge = true
				} else {
					scenario.sendToFullDisk(gateway, write)
				}
				scenario.requireFreeName(gateway, write, 1)
			})
		})
	}
}

func TestCheckPurgeRefusesAFutureCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		for _, name := range []string{"", "job"} {
			write := scenario.makePurge(name, 1)
			write.Cutoff = uint64(hlc.Timestamp(write.Id.Timestamp).Add(time.Hour))
			_, failure := scenario.previewPurge(gateway, write)
			require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
			require.Equal(scenario.t, failure.Code, scenario.serveWrite(gateway, write).Error.GetCode())
		}
	})
}

func TestNameInTheFormOfAPurgeIDIsRefused(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		write := scenario.makePurge(scenario.serveWrite(gateway, scenario.makePurge("", 1)).Write.PurgeId, 1)
		write.Cutoff = scenario.servePut(gateway, 1)
		_, failure := scenario.previewPurge(gateway, write)
		require.ErrorContains(scenario.t, failure, "the form of a purge ID")
		require.ErrorContains(scenario.t, scenario.serveWrite(gateway, write).Error, "the form of a purge ID")
		require.True(scenario.t, scenario.hasRow(gateway, 1))
	})
}

func (scenario *scenario) limitPurgeSize(gateway *machine, maxBytes uint64) {
	_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.PurgeSettings, *pb.Error)) {
		service.ChangeSettings(&pb.ChangePurgeSettingsRequest{MaxBytes: maxBytes}, "", done)
	})
	require.Nil(scenario.t, failure)
	scenario.runFor(2 * time.Second)
}

func TestSizeLimitCountsACommittedWriteThatIsNotYetResolved(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		scenario.limitPurgeSize(gateway, 10<<10)
		isDecided := false
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
			isOrder := request.Command.GetOrder() != nil
			isDecided = isDecided || isOrder
			return isOrder
		})
		batch := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1)}, {Key: makeKey(8), Value: make([]byte, 100<<10)}}}
		gateway.process.Post(func() { gateway.node.Serve(&pb.Request{Write: batch}, func(*pb.Response) {}) })
		require.True(scenario.t, scenario.runUntil(func() bool { return isDecided }, time.Second))
		write := scenario.makePurge("", 8)
		write.Cutoff = scenario.servePut(gateway, 9)
		scenario.world.Schedule(200*time.Millisecond, func() { scenario.world.SetFilter(nil) })
		require.ErrorContains(scenario.t, scenario.serveWrite(gateway, write).Error, "above the limit")
		require.True(scenario.t, scenario.hasRow(gateway, 8))
	})
}

func TestEstimateThatFindsCorruptionStartsARebuild(t *testing.T) {
	for _, estimate := range []string{"usage", "purge"} {
		t.Run(estimate, func(t *testing.T) {
			runScenario(t, configureHolds, func(scenario *scenario) {
				t, voters := scenario.t, scenario.listVoters()
				leader, gateway := scenario.drawDamageTarget(voters[0]), voters[1]
				scenario.limitPurgeSize(gateway, 1)
				scenario.putKey(1, 1)
				scenario.runFor(scenario.erasureDeadline) // The row is flushed.
				for _, name := range leader.disk.ListFiles() {
					if strings.HasSuffix(name, ".table") && strings.Contains(string(leader.disk.ReadFile(name)), string(makeKey(1))) {
						leader.isCorrupt = leader.disk.Corrupt(name, 5)
					}
				}
				if estimate == "usage" {
					response := scenario.serveOnGateway(gateway, &pb.Request{GetUsage: &pb.GetUsageRequest{Span: makeKeySpan(1, 2)}})
					require.Nil(t, response.Error)
					require.EqualValues(t, 1, response.GetUsage.RowCount)
				} else {
					require.ErrorContains(t, scenario.serveWrite(gateway, scenario.makePurge("", 1)).Error, "above the limit")
				}
				require.EqualValues(t, 1, leader.node.Store.GetStats().CorruptReplicas)
				scenario.limitPurgeSize(gateway, purge.DefaultMaxBytes)
			})
		})
	}
}

func TestHoldThatIsRefusedAtTheSizeLimitIsNotStored(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	gateway := scenario.machines[0]
	createHold := func(name string, boundBytes int) *pb.Error {
		span := pb.NewSpan(keyspan.Span{Start: makeKey(0), End: []byte(strings.Repeat("\xff", boundBytes))})
		_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.Hold, *pb.Error)) {
			service.Holds.CreateHold(&pb.CreateHoldRequest{Name: name, Span: span}, hold.Owner{}, done)
		})
		return failure
	}
	getFreeBytes := func() int { return directory.MaxSettingBytes - len(gateway.node.Directory.GetSetting("gc_policy")) }
	holdCount := 0
	for ; getFreeBytes() > 3800; holdCount++ {
		require.Nil(t, createHold(fmt.Sprint(holdCount), 3500))
	}
	for boundBytes := getFreeBytes(); createHold("last", boundBytes) != nil; boundBytes-- {
		require.Zero(t, len(gateway.node.Purges.Holds.ListHolds())-holdCount, "a bound of %d bytes", boundBytes)
	}
	require.Len(t, gateway.node.Purges.Holds.ListHolds(), holdCount+1)
}
