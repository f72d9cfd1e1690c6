package replica

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wilvane/tidemark/internal/raftlog"
)

// raftStorage implements raft.Storage.
type raftStorage struct {
	*raftlog.Group
	replica *Replica
}

func (storage raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := storage.replica.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, makeConfState(storage.replica.state.Descriptor), nil
}

// Snapshot returns only a position. The store streams the data, and Raft never restores it:
// the receiver reopens its replica from the installed checkpoint.
func (storage raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	state := storage.replica.checkpoint.published
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(state.AppliedIndex), Term: new(state.AppliedTerm)}}, nil
}

func (replica *Replica) getLastIndex() uint64 {
	index, _ := replica.group.LastIndex() // It never fails.
	return index
}

func (replica *Replica) getLastEntry() (index, term uint64) {
	index = replica.getLastIndex()
	term, _ = replica.group.Term(index) // The last index always has a term.
	return index, term
}

// raftLogger implements raft.Logger. Raft's informational messages become debug messages.
type raftLogger struct{ logger *slog.Logger }

func (adapter raftLogger) logMessage(level slog.Level, format string, arguments []any) {
	if adapter.logger.Enabled(context.Background(), level) {
		adapter.logger.Log(context.Background(), level, "raft: "+fmt.Sprintf(format, arguments...))
	}
}

func (adapter raftLogger) Debug(...any)             {}
func (adapter raftLogger) Debugf(string, ...any)    {}
func (adapter raftLogger) Info(arguments ...any)    { adapter.Infof("%v", arguments) }
func (adapter raftLogger) Warning(arguments ...any) { adapter.Infof("%v", arguments) }
func (adapter raftLogger) Error(arguments ...any)   { adapter.Errorf("%v", arguments) }
func (adapter raftLogger) Fatal(arguments ...any)   { adapter.Panicf("%v", arguments) }
func (adapter raftLogger) Panic(arguments ...any)   { adapter.Panicf("%v", arguments) }

func (adapter raftLogger) Infof(format string, arguments ...any) {
	adapter.logMessage(slog.LevelDebug, format, arguments)
}

func (adapter raftLogger) Warningf(format string, arguments ...any) {
	adapter.Infof(format, arguments...)
}

func (adapter raftLogger) Errorf(format string, arguments ...any) {
	adapter.logMessage(slog.LevelError, format, arguments)
}

func (adapter raftLogger) Fatalf(format string, arguments ...any) {
	adapter.Panicf(format, arguments...)
}

func (adapter raftLogger) Panicf(format string, arguments ...any) {
	adapter.Errorf(format, arguments...)
	panic(fmt.Sprintf(format, arguments...))
}
