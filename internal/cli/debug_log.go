package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func init() { registerDebugCommand(newDebugLogCommand) }

type logDump struct {
	Segments    []logSegment `json:"segments"`
	Replicas    []logReplica `json:"replicas"`
	Commands    []logCommand `json:"commands,omitempty"`
	HasTornTail bool         `json:"has_torn_tail"`
	Corruption  string       `json:"corruption,omitempty"`
}

type logSegment struct {
	Number     uint64 `json:"number"`
	BatchCount uint64 `json:"batch_count"`
	ValidBytes int64  `json:"valid_bytes"`
	FileBytes  int64  `json:"file_bytes"`
}

type logReplica struct {
	ShardID     uint64 `json:"shard_id"`
	ReplicaID   uint64 `json:"replica_id"`
	Term        uint64 `json:"term"`
	CommitIndex uint64 `json:"commit_index"`
	LastIndex   uint64 `json:"last_index"`
}

type logCommand struct {
	Index       uint64 `json:"index"`
	Term        uint64 `json:"term"`
	Timestamp   uint64 `json:"timestamp,string"`
	Description string `json:"description"`
}

func newDebugLogCommand(app *app) *cobra.Command {
	var dataDirectory string
	var shardID uint64
	command := &cobra.Command{
		Use:   "log --data-dir DIRECTORY [--shard ID]",
		Short: "Check a node's write-ahead log, and list its segments, replicas and commands",
		Long: "Checks every checksum of a node's write-ahead log without changing it, and fails if it is corrupt.\n" +
			"With --shard it lists that shard's commands in the order written, including uncommitted and\n" +
			"overwritten ones. It prints keys, but no values.",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if dataDirectory == "" {
				return newInputError("--data-dir is required")
			}
			dump, err := app.readLog(dataDirectory, shardID)
			if errors.Is(err, fs.ErrNotExist) {
				return newInputError("--data-dir %s has no log, or its node is running: %v", dataDirectory, err)
			} else if err != nil {
				return err
			}
			if err := app.printResult(dump, dump.printText); err != nil || dump.Corruption == "" {
				return err
			}
			return newExitError(exitCheckFailed, "%s", dump.Corruption)
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the node's data `directory`")
	command.Flags().Uint64Var(&shardID, "shard", 0, "list the commands of the shard with this `ID`")
	return command
}

func (app *app) readLog(dataDirectory string, shardID uint64) (*logDump, error) {
	dump, replicas := &logDump{}, map[raftlog.GroupKey]logReplica{}
	summary, err := raftlog.Scan(osfs.NewReadOnly(), filepath.Join(dataDirectory, "log"), func(_ uint64, record *raftlog.Record) {
		replicas[record.Key] = logReplica{
			ShardID: uint64(record.Key.ShardID), ReplicaID: uint64(record.Key.ReplicaID), Term: record.State.Term,
			CommitIndex: record.State.Commit, LastIndex: record.PreviousIndex + uint64(len(record.Entries)),
		}
		if record.IsRemoval {
			delete(replicas, record.Key)
		}
		if uint64(record.Key.ShardID) == shardID {
			for offset, entry := range record.Entries {
				dump.Commands = append(dump.Commands, app.describeEntry(record.PreviousIndex+1+uint64(offset), entry)...)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	for _, segment := range summary.Segments {
		dump.Segments = append(dump.Segments, logSegment{segment.Number, segment.BatchCount, segment.ValidBytes, segment.FileBytes})
	}
	dump.Replicas = slices.SortedFunc(maps.Values(replicas), func(left, right logReplica) int {
		return cmp.Or(cmp.Compare(left.ShardID, right.ShardID), cmp.Compare(left.ReplicaID, right.ReplicaID))
	})
	if dump.HasTornTail = summary.HasTornTail; summary.Corruption != nil {
		dump.Corruption = summary.Corruption.Error()
	}
	return dump, nil
}

func (app *app) describeEntry(index uint64, entry raftlog.RecordEntry) (described []logCommand) {
	header, commands, err := shard.DecodeEntry(raft.Entry{Index: index, Data: entry.Data})
	if err != nil {
		return []logCommand{{index, entry.Term, 0, "undecodable: " + err.Error()}}
	}
	if len(commands) == 0 {
		return []logCommand{{index, entry.Term, uint64(header.FirstTimestamp), "empty"}}
	}
	for offset, command := range commands {
		described = append(described, logCommand{index, entry.Term, uint64(header.FirstTimestamp) + uint64(offset), app.describeCommand(command)})
	}
	return described
}

func (app *app) describeCommand(command *shardpb.Command) string {
	switch {
	case command.GetWrite() != nil:
		return "write " + app.describeLoggedWrite(command.GetWrite())
	case command.GetPrepare() != nil:
		return "prepare " + app.describeLoggedWrite(command.GetPrepare().Part)
	case command.GetLoad() != nil:
		return app.describeLoggedLoad(command.GetLoad())
	case command.GetRestore() != nil:
		restore := command.GetRestore()
		return fmt.Sprintf("restore %d %s: %s of records", restore.Id, restore.Step, formatByteCount(uint64(len(restore.Records))))
	}
	return command.String()
}

func (app *app) describeLoggedLoad(load *shardpb.Load) string {
	var parts []string
	for _, row := range load.Rows {
		parts = append(parts, fmt.Sprintf("%s (%s) origin %d", app.formatData(row.Key), formatByteCount(uint64(len(row.Value))), row.Timestamp))
	}
	return fmt.Sprintf("load filtered at %d: %s", load.FilterTimestamp, strings.Join(parts, ", "))
}

func (app *app) describeLoggedWrite(write *pb.WriteRequest) string {
	var parts []string
	for _, span := range write.GetRangeDeletes() {
		parts = append(parts, fmt.Sprintf("delete-range %s cutoff %d", app.formatRawSpan(span.GetKeySpan()), write.Cutoff))
	}
	for _, mutation := range write.GetMutations() {
		if mutation.Delete {
			parts = append(parts, "delete "+app.formatData(mutation.Key))
		} else {
			parts = append(parts, fmt.Sprintf("put %s (%s)", app.formatData(mutation.Key), formatByteCount(uint64(len(mutation.Value)))))
		}
	}
	return fmt.Sprintf("%x/%d: %s", write.GetId().GetClientId(), write.GetId().GetSequence(), strings.Join(parts, ", "))
}

func (dump *logDump) printText(writer io.Writer) {
	printRow(writer, "SEGMENT", "BATCHES", "VALID BYTES", "FILE BYTES")
	for _, segment := range dump.Segments {
		printRow(writer, segment.Number, segment.BatchCount, segment.ValidBytes, segment.FileBytes)
	}
	if dump.HasTornTail {
		printRow(writer, "An incomplete batch follows; the next start discards it.")
	}
	printRow(writer, "\nSHARD", "REPLICA", "TERM", "COMMIT", "LAST INDEX")
	for _, replica := range dump.Replicas {
		printRow(writer, replica.ShardID, replica.ReplicaID, replica.Term, replica.CommitIndex, replica.LastIndex)
	}
	if len(dump.Commands) > 0 {
		printRow(writer, "\nINDEX", "TERM", "TIMESTAMP", "COMMAND")
	}
	for _, command := range dump.Commands {
		printRow(writer, command.Index, command.Term, command.Timestamp, command.Description)
	}
}
