package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/simulation"
)

// shardLog is a snapshot of a shard, and the committed entries that follow it.
type shardLog struct {
	ShardID              identity.ShardID
	ReplicaID            identity.ReplicaID
	Start, End, Metadata []byte
	Chunks               [][]byte
	Entries              []logEntry
	lastIndex            uint64
}

type logEntry struct {
	Index, Term uint64
	Data        []byte
}

// recordedFaults leave the disks intact, which the recorder reads.
var recordedFaults = []simulation.Fault{simulation.FaultKill, simulation.FaultPartition, simulation.FaultLossyNetwork}

// recorder follows each shard on whichever replica is ahead. It begins another log where the entries were truncated first.
type recorder struct {
	logs     []*shardLog
	openLogs map[identity.ShardID]*shardLog
}

func recordLogs(output io.Writer, clusterVersion uint32, seed uint64) (err error) {
	recorded := recorder{openLogs: map[identity.ShardID]*shardLog{}}
	result := simulation.Run(simulation.Options{
		Seed: seed, ClusterVersion: clusterVersion, Faults: recordedFaults, Profile: "mixed",
		OnReplica: func(sampled *replica.Replica) { err = errors.Join(err, recorded.recordReplica(sampled)) },
	})
	return errors.Join(err, result.Err, json.NewEncoder(output).Encode(recorded.logs))
}

func (recorder *recorder) recordReplica(sampled *replica.Replica) error {
	log, appliedIndex := recorder.openLogs[sampled.GetShardID()], sampled.GetState().AppliedIndex
	if log != nil && log.lastIndex >= appliedIndex {
		return nil
	}
	if log == nil || sampled.GetLogTerm(log.lastIndex) == 0 {
		return recorder.beginLog(sampled)
	}
	entries, err := sampled.GetLogGroup().GetEntries(log.lastIndex+1, appliedIndex+1, math.MaxInt)
	for _, entry := range entries {
		log.Entries, log.lastIndex = append(log.Entries, logEntry{entry.Index, entry.Term, bytes.Clone(entry.Data)}), entry.Index
	}
	return err
}

func (recorder *recorder) beginLog(sampled *replica.Replica) error {
	reader := sampled.GetMachine().GetTree().OpenSnapshot()
	defer reader.Close()
	span := reader.GetSpan()
	log := &shardLog{ShardID: sampled.GetShardID(), ReplicaID: sampled.GetID(), Start: span.Start, End: span.End, Metadata: reader.JoinMetadata()}
	state, err := shard.ReadCheckpointState(log.Metadata)
	if err != nil {
		return err
	}
	log.lastIndex = state.AppliedIndex
	recorder.logs, recorder.openLogs[log.ShardID] = append(recorder.logs, log), log
	for {
		chunk, isLast, err := reader.ReadChunk(1 << 20)
		log.Chunks = append(log.Chunks, bytes.Clone(chunk))
		if isLast || err != nil {
			return err
		}
	}
}
