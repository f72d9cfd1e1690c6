package shard

import (
	"slices"

	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// AddsRows reports whether applying entry buffers versions, or needs a flush.
func AddsRows(entry raft.Entry) bool {
	_, commands, _ := DecodeEntry(entry) // Its apply reports a malformed entry.
	return slices.ContainsFunc(commands, func(command *shardpb.Command) bool {
		return len(command.GetWrite().GetMutations())+len(command.GetPrepare().GetPart().GetMutations()) > 0 ||
			command.GetLoad() != nil || command.GetRestore() != nil || command.GetSplit() != nil
	})
}

// HasWrite reports whether entry has rows or range deletes, which still take space after the log's truncation.
func HasWrite(entry raft.Entry) bool {
	_, commands, _ := DecodeEntry(entry)
	return slices.ContainsFunc(commands, func(command *shardpb.Command) bool { return command.GetWrite() != nil || command.GetPrepare() != nil })
}
