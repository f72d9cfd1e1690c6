package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// storageTask is a kind of work that changes files. Zero is none.
type storageTask uint32

const (
	taskRecovery storageTask = iota + 1
	taskCheckpoint
	taskCompaction
	taskSnapshot
)

// storageTasks has each task's name, and the prefix of the function that its file operations run under.
var storageTasks = map[storageTask]struct{ name, function string }{
	taskRecovery:   {"recovery", "store.Open"},
	taskCheckpoint: {"checkpoint", "lsm.(*Checkpoint).Publish"},
	taskCompaction: {"compaction", "lsm.(*Compaction).Run"},
	taskSnapshot:   {"snapshot", "lsm.(*SnapshotWriter)."},
}

// CrashPoints makes a node crash once at each file operation of a task. A crash point is a call
// stack, so the iterations of a loop are one. The set is complete once the task runs to its end.
type CrashPoints struct {
	// Task is the storageTask in which the process kills itself instead of passing a new point.
	Task atomic.Uint32
	// visited holds the hashes of the points that have crashed, followed by zeros.
	visited [512]atomic.Uint64
}

// claimPoint reports whether the caller is at a new crash point, and records it.
func (points *CrashPoints) claimPoint() bool {
	task := storageTask(points.Task.Load())
	if task == 0 {
		return false
	}
	var counters [64]uintptr
	frames, hash := runtime.CallersFrames(counters[:runtime.Callers(0, counters[:])]), xxhash.New()
	for frame, hasNext := frames.Next(); hasNext; frame, hasNext = frames.Next() {
		fmt.Fprintln(hash, frame.Function, frame.Line)
		if !strings.HasPrefix(filepath.Base(frame.Function), storageTasks[task].function) {
			continue
		}
		for index := range points.visited {
			if isNew := points.visited[index].CompareAndSwap(0, hash.Sum64()); isNew || points.visited[index].Load() == hash.Sum64() {
				return isNew
			}
		}
	}
	return false
}

// purgeSteps are the commands of a cross-shard write, in order.
var purgeSteps = []struct {
	name      string
	isCommand func(*shardpb.Command) bool
}{
	{"pending", func(command *shardpb.Command) bool { return len(command.GetWrite().GetRangeDeletes()) > 0 }},
	{"prepare", func(command *shardpb.Command) bool { return command.GetPrepare() != nil }},
	{"decide", func(command *shardpb.Command) bool { return command.GetDecide() != nil }},
	{"resolve", func(command *shardpb.Command) bool {
		return command.GetResolve() != nil || command.GetOrder().GetParticipantSpan() != nil // Such an Order resolves its part.
	}},
	{"finish", func(command *shardpb.Command) bool { return command.GetFinish() != nil }},
}

// hasLoggedPurgeStep reports whether the log has synced the command of Faults.CrashPurgeStep.
func (system *faultyFS) hasLoggedPurgeStep(directory string) (isLogged bool) {
	step, cutoff := system.faults.CrashPurgeStep.Load(), hlc.Timestamp(system.faults.CrashPurgeCutoff.Load())
	if step == 0 || filepath.Base(directory) != logDirectoryName {
		return false
	}
	// After an error, such as a segment that is being retired, the next sync looks again.
	_, _ = raftlog.Scan(system.FS, directory, func(_ uint64, record *raftlog.Record) {
		for _, entry := range record.Entries {
			header, commands, _ := shard.DecodeEntry(raft.Entry{Data: entry.Data})
			isLogged = isLogged || header.LastTimestamp > cutoff && slices.ContainsFunc(commands, purgeSteps[step-1].isCommand)
		}
	})
	return isLogged
}

func killProcess() {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}
