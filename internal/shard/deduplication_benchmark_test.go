package shard

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

func createMachinesOnDisk(b *testing.B, count int) []*Machine {
	engine, _, err := lsm.Open(lsm.Options{FS: osfs.New(), Directory: b.TempDir(), InspectMetadata: InspectMetadata})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	replicas := []*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(1, 1)), Role: pb.ReplicaRole_REPLICA_ROLE_VOTER}}
	var descriptors []*pb.ShardDescriptor
	for index := range uint64(count) {
		descriptors = append(descriptors, &pb.ShardDescriptor{Id: 2 + index, Replicas: replicas})
	}
	machines, err := Create(engine, 1, descriptors, version.LatestClusterVersion)
	require.NoError(b, err)
	return machines
}

// measureApply applies command 100 µs after the previous one, and returns the duration of Apply.
func measureApply(b *testing.B, machine *Machine, command *shardpb.Command) time.Duration {
	var builder EntryBuilder
	if write := command.GetWrite(); write != nil {
		builder.AddWrite(write)
	} else {
		builder.AddCommand(command)
	}
	state := machine.GetState()
	entry := raft.Entry{Index: state.AppliedIndex + 1, Data: builder.Finish(state.HighestTimestamp.Add(100 * time.Microsecond))}
	start := time.Now()
	if _, err := machine.Apply([]raft.Entry{entry}, false); err != nil {
		b.Fatal(err)
	}
	return time.Since(start)
}

func makeClientPut(machine *Machine, clientID, sequence uint64, value []byte) *shardpb.Command {
	id := &pb.RequestId{ClientId: clientID, Sequence: sequence, Timestamp: uint64(machine.GetState().HighestTimestamp)}
	return &shardpb.Command{Kind: &shardpb.Command_Write{Write: &pb.WriteRequest{
		Id: id, LowestUnansweredSequence: sequence, Mutations: []*pb.Mutation{{Key: makeRowKey(int(sequence)), Value: value}},
	}}}
}

// BenchmarkManyClientIDs reports how long each step occupies the writer of a shard with 1,000,000 client IDs.
// Before each step, 20,000 more arrive.
func BenchmarkManyClientIDs(b *testing.B) {
	for b.Loop() {
		machine, random, sequence := createMachinesOnDisk(b, 1)[0], rand.New(rand.NewPCG(1, 2)), uint64(0)
		addClients := func(count int) (total time.Duration) {
			for range count {
				sequence++
				total += measureApply(b, machine, makeClientPut(machine, random.Uint64(), sequence, nil))
			}
			return total
		}
		reportStep := func(name string, command *shardpb.Command) {
			addClients(20_000)
			b.ReportMetric(measureApply(b, machine, command).Seconds()*1000, name+"-ms")
		}
		makeExpiry := func(bound hlc.Timestamp) *shardpb.Command {
			return &shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: &shardpb.AdvanceGC{RequestThreshold: uint64(bound)}}}
		}
		b.ReportMetric(float64(addClients(1_000_000))/1e6, "ns/new-client")
		start := time.Now()
		checkpoint := machine.BeginCheckpoint()
		b.ReportMetric(time.Since(start).Seconds()*1000, "checkpoint-ms")
		require.NoError(b, checkpoint.Publish())
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC() // Empties the pools.
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")

		split := &shardpb.Split{Keys: [][]byte{makeRowKey(500_000)}, ShardIds: []uint64{3}}
		reportStep("split", &shardpb.Command{Kind: &shardpb.Command_Split{Split: split}})
		require.EqualValues(b, 1, machine.GetState().Descriptor.Generation)
		reportStep("expire-1%", makeExpiry(machine.GetState().HighestTimestamp/100))
		reportStep("expire-all", makeExpiry(machine.GetState().HighestTimestamp))
	}
}

// BenchmarkSteadyClients applies one put at a time, from one of 200 clients to one of 375 replicas.
func BenchmarkSteadyClients(b *testing.B) {
	machines, random, value := createMachinesOnDisk(b, 375), rand.New(rand.NewPCG(1, 2)), make([]byte, 200)
	var total time.Duration
	for sequence := uint64(1); b.Loop(); sequence++ {
		machine := machines[random.IntN(len(machines))]
		total += measureApply(b, machine, makeClientPut(machine, 1+random.Uint64N(200), sequence, value))
	}
	b.ReportMetric(float64(total)/float64(b.N), "ns/apply")
}
