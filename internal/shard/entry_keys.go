package shard

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// IsEntryWithinSpans reports whether the commands of entry that GetEntryWatermark counts are known to have only keys of spans.
func IsEntryWithinSpans(entry raft.Entry, spans []keyspan.Span) bool {
	_, body, err := openEntry(entry)
	if err != nil {
		return false
	}
	remaining, err := body.getCommands(new([]byte))
	for err == nil && len(remaining) > 0 {
		encoding, encoded, rest, err := cutCommand(remaining)
		if err != nil {
			return false
		}
		if summary := summarizeValues(remaining[:len(remaining)-len(rest)]); summary.hasWrite || summary.lowestWatermark != hlc.MaxTimestamp {
			command, err := new(commandDecoder).decodeCommand(encoding, encoded)
			if err != nil || !keyScope(spans).containsCommand(command) {
				return false
			}
		}
		remaining = rest
	}
	return err == nil
}

// keyScope is a union of spans that do not touch.
type keyScope []keyspan.Span

func (scope keyScope) containsSpan(span keyspan.Span) bool {
	return slices.ContainsFunc(scope, func(outer keyspan.Span) bool { return outer.ContainsSpan(span) })
}

func (scope keyScope) containsKey(key []byte) bool { return scope.containsSpan(keyspan.FromKey(key)) }

// containsCommand is false for the kinds that it does not inspect.
func (scope keyScope) containsCommand(command *shardpb.Command) bool {
	switch kind := command.Kind.(type) {
	case *shardpb.Command_Write:
		return scope.containsWrite(kind.Write)
	case *shardpb.Command_Prepare:
		prepare := kind.Prepare
		return scope.containsWrite(prepare.Part) && scope.containsKey(prepare.HomeKey) &&
			scope.containsSpan(keyspan.Span{Start: prepare.Start, End: prepare.End})
	case *shardpb.Command_Load:
		return !slices.ContainsFunc(kind.Load.Rows, func(row *pb.Row) bool { return !scope.containsKey(row.Key) })
	case *shardpb.Command_Split:
		return !slices.ContainsFunc(kind.Split.Keys, func(key []byte) bool {
			return !scope.containsKey(key) && !slices.ContainsFunc(scope, func(span keyspan.Span) bool { return bytes.Equal(span.End, key) })
		})
	case *shardpb.Command_SetGcPolicy:
		return len(kind.SetGcPolicy.Holds) == 0 && len(kind.SetGcPolicy.LoadJobs) == 0
	}
	return false
}

func (scope keyScope) containsWrite(write *pb.WriteRequest) bool {
	isOutside := func(precondition *pb.Precondition) bool {
		return precondition != nil && !scope.containsKey(precondition.Key)
	}
	return write != nil && write.SealChange == nil && !isOutside(write.Precondition) && !slices.ContainsFunc(write.Preconditions, isOutside) &&
		!slices.ContainsFunc(write.RangeDeletes, func(span *pb.Span) bool { return !scope.containsSpan(span.GetKeySpan()) }) &&
		!slices.ContainsFunc(write.Mutations, func(mutation *pb.Mutation) bool { return !scope.containsSpan(mutation.GetKeySpan(0)) })
}
