package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/tuple"
)

// maxPreSplitShardCount matches the server's limit on keys.
const maxPreSplitShardCount = 100_000

func init() { registerCommand(groupOps, newShardCommand) }

func newShardCommand(app *app) *cobra.Command {
	command := &cobra.Command{Use: "shard", Short: "List, split, merge and move shards"}
	command.AddCommand(newShardListCommand(app), newShardSplitCommand(app), newShardPreSplitCommand(app),
		newShardMergeCommand(app), newShardMoveCommand(app), newShardTransferCommand(app))
	return command
}

// shardRecord is the JSON form of a shard. Its end is empty if it has no upper bound.
type shardRecord struct {
	ID          uint64   `json:"id"`
	IsDirectory bool     `json:"is_directory"`
	IsSystem    bool     `json:"is_system"`
	Start       string   `json:"start"`
	StartHex    string   `json:"start_hex,omitempty"`
	End         string   `json:"end"`
	EndHex      string   `json:"end_hex,omitempty"`
	Generation  uint64   `json:"generation"`
	Leader      uint32   `json:"leader_node_id"`
	Voters      []uint32 `json:"voter_node_ids"`
	IsMoving    bool     `json:"is_moving"`
	IsMerging   bool     `json:"is_merging"`
	IsManual    bool     `json:"is_manually_split"`
	StoredBytes uint64   `json:"stored_bytes"`
	RequestRate float64  `json:"request_rate"`
}

func listVoterIDs(descriptor *pb.ShardDescriptor) (nodeIDs []uint32) {
	for _, voter := range placement.GetVoters(descriptor) {
		nodeIDs = append(nodeIDs, uint32(voter))
	}
	return nodeIDs
}

func (app *app) listShards(ctx context.Context, fleet pb.FleetClient, isSelected func(*pb.ShardDescriptor) bool) ([]*pb.ShardInfo, error) {
	list, err := callFleet(ctx, app, fleet.ListShards, &pb.ListShardsRequest{})
	if list.GetIsUnconfirmed() {
		app.printProgress(unconfirmedListWarning)
	}
	return slices.DeleteFunc(list.GetShards(), func(shard *pb.ShardInfo) bool { return !isSelected(shard.Route.Shard) }), err
}

func (app *app) printShardList(ctx context.Context, fleet pb.FleetClient, isSelected func(*pb.ShardDescriptor) bool) error {
	shards, err := app.listShards(ctx, fleet, isSelected)
	if err != nil {
		return err
	}
	records := make([]shardRecord, len(shards))
	for index, shard := range shards {
		descriptor := shard.Route.Shard
		record := shardRecord{
			ID: descriptor.Id, IsDirectory: descriptor.GetShardID() == identity.DirectoryShardID, Generation: descriptor.Generation,
			Leader: shard.Route.LeaderNodeId, Voters: listVoterIDs(descriptor), IsMoving: placement.IsChanging(descriptor),
			IsSystem: descriptor.GetShardID().IsSystem(), StoredBytes: shard.StoredBytes, RequestRate: shard.RequestRate,
			IsMerging: shard.IsMerging, IsManual: shard.IsManuallySplit,
		}
		record.Start, record.StartHex = app.encodeData(descriptor.Start)
		record.End, record.EndHex = app.encodeData(descriptor.End)
		records[index] = record
	}
	return app.printResult(map[string]any{"shards": records}, func(writer io.Writer) {
		printRow(writer, "SHARD", "LEADER", "VOTERS", "DATA", "REQUESTS/S", "SPAN")
		for index, record := range records {
			leader, voters := "-", strings.ReplaceAll(strings.Trim(fmt.Sprint(record.Voters), "[]"), " ", ",")
			span := app.formatSpan(shards[index].Route.Shard.GetKeySpan())
			if record.Leader != 0 {
				leader = fmt.Sprint(record.Leader)
			}
			if record.IsMoving {
				voters += " (moving)"
			}
			if record.IsMerging {
				voters += " (merging)"
			}
			if record.IsDirectory {
				span = "(directory)"
			} else if record.IsSystem {
				span = "(receipts)"
			}
			printRow(writer, record.ID, leader, voters, formatByteCount(record.StoredBytes), int(record.RequestRate), span)
		}
	})
}

func newShardListCommand(app *app) *cobra.Command {
	var spans spanFlags
	var nodeID uint32
	command := &cobra.Command{
		Use:   "list [SPAN]",
		Short: "List the shards with their replicas and load",
		Long:  "List the shards with their replicas and load, or only those that overlap a span.\n\n" + spanHelp,
		Args:  cobra.NoArgs,
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, _ []string) error {
			isInSpan := func(*pb.ShardDescriptor) bool { return true }
			if !spans.isEmpty() {
				span, err := spans.getSpan(app)
				if err != nil {
					return err
				}
				isInSpan = func(shard *pb.ShardDescriptor) bool {
					return !shard.GetShardID().IsSystem() && shard.GetKeySpan().Overlaps(span)
				}
			}
			return app.printShardList(ctx, fleet, func(shard *pb.ShardDescriptor) bool {
				return isInSpan(shard) && (nodeID == 0 || shard.FindReplica(identity.NodeID(nodeID)) != nil)
			})
		}),
	}
	spans.addTo(command)
	command.Flags().Uint32Var(&nodeID, "node", 0, "only the shards with a replica on this `node`")
	return command
}

func newShardSplitCommand(app *app) *cobra.Command {
	var keys keyFlags
	command := &cobra.Command{
		Use:   "split KEY",
		Short: "Make a key the first key of a shard",
		Long:  "Make a key the first key of a shard. No data is copied. The split stays, however small the shards are.",
		Args:  cobra.ExactArgs(1),
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, arguments []string) error {
			key, err := keys.parseKey(app, arguments[0])
			if err != nil {
				return err
			}
			if _, err := callFleet(ctx, app, fleet.SplitShard, &pb.SplitShardRequest{Key: key}); err != nil {
				return err
			}
			if err := app.waitForShard(ctx, fleet, "Waiting for the new shard.", func(shard *pb.ShardDescriptor) bool {
				return slices.Equal(shard.Start, key)
			}); err != nil {
				return err
			}
			return app.printShardList(ctx, fleet, func(shard *pb.ShardDescriptor) bool {
				return slices.Equal(shard.Start, key) || slices.Equal(shard.End, key)
			})
		}),
	}
	keys.addTo(command)
	return command
}

func (app *app) waitForShard(ctx context.Context, fleet pb.FleetClient, progress string, isExpected func(*pb.ShardDescriptor) bool) error {
	return app.pollUntilDone(ctx, func() (string, error) {
		shards, err := app.listShards(ctx, fleet, isExpected)
		if len(shards) > 0 {
			return "", nil
		}
		return progress, err
	})
}

func newShardPreSplitCommand(app *app) *cobra.Command {
	var keys keyFlags
	var integerRange string
	var shardCount int
	command := &cobra.Command{
		Use:   "pre-split (FILE | --integers FIRST..LAST --shards N)",
		Short: "Split at many keys, and spread the new shards over the nodes",
		Long: `Split at many keys, and spread the new shards over the nodes. Use it before an import or a test.
FILE has one key on each line, or is - for standard input. --integers instead divides the tuple keys
whose first element is in a range, such as tenant IDs, evenly.

The splits stay, however small the shards are. If the command is interrupted, run it again to continue.`,
		Args: cobra.MaximumNArgs(1),
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, arguments []string) (err error) {
			request := &pb.PreSplitRequest{}
			switch {
			case (len(arguments) == 0) == (integerRange == ""):
				return newInputError("expected either FILE or --integers")
			case integerRange != "":
				request.Keys, err = divideIntegerRange(integerRange, shardCount)
			default:
				request.Keys, err = app.readSplitKeys(arguments[0], keys)
			}
			if err != nil {
				return err
			}
			return app.runPreSplit(ctx, fleet, request)
		}),
	}
	command.Flags().BoolVar(&keys.isTuple, "tuple", false, "each line of FILE is a list of tuple elements, such as 12,general")
	command.Flags().StringVar(&integerRange, "integers", "", "the `range` of the first tuple element, such as 1..60000")
	command.Flags().IntVar(&shardCount, "shards", 0, "the `number` of shards for --integers")
	command.MarkFlagsRequiredTogether("integers", "shards")
	return command
}

// divideIntegerRange returns the tuple keys that divide "FIRST..LAST" into shardCount equal parts.
func divideIntegerRange(text string, shardCount int) ([][]byte, error) {
	firstText, lastText, _ := strings.Cut(text, "..")
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	if firstErr != nil || lastErr != nil || last < first {
		return nil, newInputError("--integers is %q, expected FIRST..LAST with 0 <= FIRST <= LAST, such as 1..60000", text)
	}
	integerCount, divisor := last-first+1, uint64(shardCount)
	if limit := min(integerCount, maxPreSplitShardCount); shardCount < 2 || divisor > limit {
		return nil, newInputError("--shards is %d, expected 2 to %d", shardCount, limit)
	}
	var keys [][]byte
	for index := uint64(1); index < divisor; index++ {
		keys = append(keys, tuple.AppendUint(nil, first+integerCount/divisor*index+integerCount%divisor*index/divisor))
	}
	return keys, nil
}

func (app *app) readSplitKeys(path string, flags keyFlags) (keys [][]byte, err error) {
	input, err := app.openInput(path)
	if err != nil {
		return nil, err
	}
	err = rowfile.ReadLines(input, func(line []byte) error {
		if len(keys) == maxPreSplitShardCount {
			return fmt.Errorf("more than %d keys", maxPreSplitShardCount)
		}
		if slices.Contains(line, '\r') {
			return errors.New("the key has a carriage return; end lines with LF or CRLF, or use --hex")
		}
		key, err := flags.parseKey(app, string(line))
		keys = append(keys, key)
		return err
	})
	if err != nil {
		return nil, newInputError("%s: %w", path, err)
	} else if len(keys) == 0 {
		return nil, newInputError("%s has no keys", path)
	}
	return keys, nil
}

func (app *app) waitForPreSplit(ctx context.Context, fleet pb.FleetClient, request *pb.PreSplitRequest) error {
	return app.pollUntilDone(ctx, func() (string, error) {
		progress, err := callFleet(ctx, app, fleet.PreSplit, request)
		if count := progress.GetLaggingNodeCount(); count > 0 {
			return fmt.Sprintf("Sending the new routes to %s.", formatCount(count, "node")), nil
		} else if progress.GetRemainingKeyCount()+progress.GetMovingShardCount() == 0 {
			return "", err
		}
		return fmt.Sprintf("%s left, %s moving.", formatCount(progress.RemainingKeyCount, "key"), formatCount(progress.MovingShardCount, "shard")), nil
	})
}

func (app *app) runPreSplit(ctx context.Context, fleet pb.FleetClient, request *pb.PreSplitRequest) error {
	startTime := time.Now()
	if err := app.waitForPreSplit(ctx, fleet, request); err != nil {
		return err
	}
	elapsed := time.Since(startTime).Round(time.Millisecond)
	return app.printResult(map[string]any{"key_count": len(request.Keys), "seconds": elapsed.Seconds()}, func(writer io.Writer) {
		fmt.Fprintf(writer, "Split at %s in %s.\n", formatCount(len(request.Keys), "key"), elapsed)
	})
}

func newShardMoveCommand(app *app) *cobra.Command {
	request := &pb.MoveReplicaRequest{}
	command := &cobra.Command{
		Use:   "move SHARD --from NODE --to NODE",
		Short: "Move one replica of a shard to another node",
		Long:  "Move one replica of a shard to another node. Balancing may move the shard again after an hour,\nor once the directory's leader has changed.",
		Args:  cobra.ExactArgs(1),
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, arguments []string) (err error) {
			if request.ShardId, err = parseID[uint64]("SHARD", arguments[0]); err != nil {
				return err
			}
			isMovedShard := func(shard *pb.ShardDescriptor) bool { return shard.Id == request.ShardId }
			// The request is repeated, because a new leader of the directory does not know of it.
			err = app.pollUntilDone(ctx, func() (string, error) {
				if _, err := callFleet(ctx, app, fleet.MoveReplica, request); err != nil {
					return "", err
				}
				shards, err := app.listShards(ctx, fleet, isMovedShard)
				if len(shards) > 0 && shards[0].Route.Shard.FindReplica(identity.NodeID(request.FromNodeId)) == nil {
					return "", nil
				}
				return fmt.Sprintf("Copying shard %d to node %d.", request.ShardId, request.ToNodeId), err
			})
			if err != nil {
				return err
			}
			return app.printShardList(ctx, fleet, isMovedShard)
		}),
	}
	command.Flags().Uint32Var(&request.FromNodeId, "from", 0, "the `node` that loses its replica")
	command.Flags().Uint32Var(&request.ToNodeId, "to", 0, "the `node` that gains a replica")
	_, _ = command.MarkFlagRequired("from"), command.MarkFlagRequired("to")
	return command
}

func newShardTransferCommand(app *app) *cobra.Command {
	request := &pb.TransferLeaderRequest{}
	command := &cobra.Command{
		Use:   "transfer-leader SHARD --to NODE",
		Short: "Make another voter the leader of a shard",
		Long:  "Make another voter the leader of a shard. Balancing may transfer it again.",
		Args:  cobra.ExactArgs(1),
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, arguments []string) (err error) {
			if request.ShardId, err = parseID[uint64]("SHARD", arguments[0]); err != nil {
				return err
			}
			if err := app.pollUntilDone(ctx, func() (string, error) {
				_, err := callFleet(ctx, app, fleet.TransferLeader, request)
				return "", err
			}); err != nil {
				return err
			}
			return app.printShardList(ctx, fleet, func(shard *pb.ShardDescriptor) bool { return shard.Id == request.ShardId })
		}),
	}
	command.Flags().Uint32Var(&request.NodeId, "to", 0, "the new leader's `node`")
	_ = command.MarkFlagRequired("to")
	return command
}
