package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
)

func printDigests(output io.Writer, input io.Reader) error {
	var logs []*shardLog
	if err := json.NewDecoder(input).Decode(&logs); err != nil {
		return err
	}
	for _, log := range logs {
		engine, _, err := lsm.Open(lsm.Options{FS: memfs.New(rand.New(rand.NewPCG(0, 0))), Directory: "/data", BlockCacheBytes: 1 << 20})
		if err != nil {
			return err
		}
		if err := errors.Join(replayLog(output, engine, log), engine.Close()); err != nil {
			return fmt.Errorf("replay shard %d: %w", log.ShardID, err)
		}
	}
	return nil
}

func installSnapshot(engine *lsm.Engine, log *shardLog) (*shard.Machine, error) {
	writer := engine.NewSnapshotWriter(lsm.TreeSpec{
		ShardID: log.ShardID, ReplicaID: log.ReplicaID, Span: keyspan.Span{Start: log.Start, End: log.End}, Metadata: log.Metadata,
	})
	for _, chunk := range log.Chunks {
		if err := writer.WriteChunk(chunk); err != nil {
			return nil, err
		}
	}
	tree, err := writer.Install()
	if err != nil {
		return nil, err
	}
	return shard.Open(tree, log.Metadata)
}

// replayLog prints a line for each entry: its commands with their results, and the state of the shard and of its new children.
func replayLog(output io.Writer, engine *lsm.Engine, log *shardLog) error {
	machine, err := installSnapshot(engine, log)
	if err != nil {
		return err
	}
	for _, logged := range log.Entries {
		entry := raft.Entry{Index: logged.Index, Term: logged.Term, Data: logged.Data}
		_, commands, decodeErr := shard.DecodeEntry(entry)
		outcome, err := machine.Apply([]raft.Entry{entry}, true)
		if err := errors.Join(decodeErr, err); err != nil {
			return err
		}
		fmt.Fprintf(output, "shard %d, entry %d:", log.ShardID, entry.Index)
		for index, result := range outcome.Results[0] {
			command := commands[index].ProtoReflect()
			fmt.Fprintf(output, " command %d %v;", command.WhichOneof(command.Descriptor().Oneofs().ByName("kind")).Number(), []any{
				uint64(result.Timestamp), int32(result.Error.GetCode()), result.Write.GetCommitTimestamp(), result.Write.GetCutoff(),
				result.IsPending, result.IsLoaded,
			})
		}
		for _, changed := range append(outcome.Children, machine) {
			if err := printState(output, changed); err != nil {
				return err
			}
		}
		fmt.Fprintln(output)
	}
	return nil
}

// printState prints hashes of the checkpoint's metadata, and of the rows at the lowest and highest readable timestamps.
func printState(output io.Writer, machine *shard.Machine) error {
	if err := machine.BeginCheckpoint().Publish(); err != nil {
		return err
	}
	state, reader, view := machine.GetState(), machine.GetTree().OpenSnapshot(), machine.GetTree().AcquireView()
	defer reader.Close()
	defer view.Release()
	fmt.Fprintf(output, " metadata %016x", xxhash.Sum64(reader.JoinMetadata()))
	for _, readTimestamp := range []hlc.Timestamp{state.GetReadThreshold(), max(state.GetReadThreshold(), state.HighestTimestamp)} {
		hash := xxhash.New()
		err := view.Scan(view.GetSpan(), readTimestamp, false, func(key, value []byte, timestamp hlc.Timestamp) bool {
			fmt.Fprintln(hash, key, xxhash.Sum64(value), uint64(timestamp))
			return true
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(output, " rows %016x", hash.Sum64())
	}
	return nil
}
