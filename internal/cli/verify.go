package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

func init() { registerCommand(groupOps, newVerifyCommand) }

// verifyReport is the result of "tidemark verify".
type verifyReport struct {
	// IsConsistent is true if every replica was read and all agree.
	IsConsistent  bool   `json:"is_consistent"`
	ReadTimestamp uint64 `json:"read_timestamp,string"`
	// LastReadTimestamp exceeds ReadTimestamp if the comparison has outlasted the history.
	LastReadTimestamp uint64 `json:"last_read_timestamp,string"`
	ShardCount        int    `json:"shard_count"`
	ReplicaCount      int    `json:"replica_count"`
	RowCount          uint64 `json:"row_count"`
	// MismatchCount counts shards, and UnreadCount replicas. Only these counts include the directory.
	MismatchCount int `json:"mismatch_count"`
	UnreadCount   int `json:"unread_count"`
	// Problems lists the unread replicas, and every replica of a shard whose replicas differ.
	Problems []verifyProblem `json:"problems"`
}

type verifyProblem struct {
	ShardID  uint64 `json:"shard_id"`
	NodeID   uint32 `json:"node_id"`
	Hash     string `json:"hash,omitempty"`
	RowCount uint64 `json:"row_count"`
	Error    string `json:"error,omitempty"`
}

func newVerifyCommand(app *app) *cobra.Command {
	var spans spanFlags
	var timestamp timestampFlag
	command := &cobra.Command{
		Use:   "verify [SPAN]",
		Short: "Compare all replicas by their rows at one timestamp",
		Long: "Compare all replicas by their rows at one timestamp. Each replica reads all of its rows.\n" +
			"Without a span, the replicas of the directory are compared too, at their latest timestamp.\n" +
			"The exit code is 7 if replicas differ, and 3 if one could not be read.\n\n" + spanHelp,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			request := &pb.VerifyRequest{ReadTimestamp: uint64(timestamp), IncludeDirectory: spans.isEmpty()}
			if !spans.isEmpty() {
				span, err := spans.getSpan(app)
				if err != nil {
					return err
				}
				request.Span = pb.NewSpan(span)
			}
			report, err := app.verifyReplicas(command.Context(), request)
			if err != nil {
				return err
			}
			if err := app.printResult(report, report.print); err != nil {
				return err
			}
			if report.MismatchCount > 0 {
				return newExitError(exitCheckFailed, "the replicas of %s differ", formatCount(report.MismatchCount, "shard"))
			} else if report.UnreadCount > 0 {
				return newExitError(exitUnavailable, "%s could not be read", formatCount(report.UnreadCount, "replica"))
			}
			return nil
		},
	}
	spans.addTo(command)
	command.Flags().Var(&timestamp, "at", "compare at this timestamp instead of the latest")
	return command
}

func (app *app) verifyReplicas(ctx context.Context, request *pb.VerifyRequest) (*verifyReport, error) {
	admin, err := app.connectAdmin()
	if err != nil {
		return nil, err
	}
	// The comparison has no time limit, but finding a node that answers has.
	probeContext, cancel := app.newRequestContext(ctx)
	defer cancel()
	if _, err := admin.GetNodeStatus(probeContext, &pb.GetNodeStatusRequest{OmitCounters: true}); err != nil {
		return nil, err
	}
	stream, err := admin.Verify(ctx, request)
	if err != nil {
		return nil, err
	}
	report := &verifyReport{Problems: []verifyProblem{}}
	for lastProgress := time.Now(); ; {
		shard, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			report.IsConsistent = len(report.Problems) == 0
			return report, nil
		} else if err != nil {
			return nil, err
		}
		report.addShard(shard)
		if time.Since(lastProgress) > 5*time.Second {
			app.printProgress("compared %s, %s", formatCount(report.ShardCount, "shard"), formatCount(report.RowCount, "row"))
			lastProgress = time.Now()
		}
	}
}

func (report *verifyReport) addShard(shard *pb.ShardVerification) {
	var first *pb.ReplicaDigest
	isMismatch, replicaCount := false, 0
	for _, replica := range shard.Replicas {
		if replica.Error != nil {
			report.UnreadCount++
			continue
		}
		replicaCount++
		if first == nil {
			first = replica
		}
		isMismatch = isMismatch || !bytes.Equal(first.Hash, replica.Hash) || first.RowCount != replica.RowCount
	}
	if !identity.ShardID(shard.ShardId).IsSystem() {
		report.ReadTimestamp = min(cmp.Or(report.ReadTimestamp, shard.ReadTimestamp), shard.ReadTimestamp)
		report.LastReadTimestamp = max(report.LastReadTimestamp, shard.ReadTimestamp)
		report.ShardCount++
		report.ReplicaCount += replicaCount
		report.RowCount += first.GetRowCount()
	}
	if isMismatch {
		report.MismatchCount++
	}
	for _, replica := range shard.Replicas {
		if isMismatch || replica.Error != nil {
			report.Problems = append(report.Problems,
				verifyProblem{shard.ShardId, replica.NodeId, hex.EncodeToString(replica.Hash), replica.RowCount, replica.Error.GetMessage()})
		}
	}
}

func (report *verifyReport) print(writer io.Writer) {
	verdict := "CONSISTENT"
	if report.MismatchCount > 0 {
		verdict = "INCONSISTENT"
	} else if report.UnreadCount > 0 {
		verdict = "INCOMPLETE"
	}
	fmt.Fprintf(writer, "%s: compared %s of %s, with %s, at %s.\n", verdict, formatCount(report.ReplicaCount, "replica"),
		formatCount(report.ShardCount, "shard"), formatCount(report.RowCount, "row"), formatTimestamp(report.ReadTimestamp))
	if report.LastReadTimestamp > report.ReadTimestamp {
		fmt.Fprintf(writer, "That timestamp left the history, so later shards were compared at up to %s.\n", formatTimestamp(report.LastReadTimestamp))
	}
	if len(report.Problems) > 0 {
		printRow(writer, "\nSHARD", "NODE", "RESULT")
	}
	for _, problem := range report.Problems {
		result := "not read: " + problem.Error
		if problem.Error == "" {
			result = fmt.Sprintf("%s, hash %s", formatCount(problem.RowCount, "row"), problem.Hash)
		}
		printRow(writer, problem.ShardID, problem.NodeID, result)
	}
}
