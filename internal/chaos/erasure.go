package chaos

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
)

const (
	erasureHistory = 4 * time.Second
	// erasureSplitKey divides the scenario's keys, which lie above the load's.
	erasureSplitKey = "erasure/m"
)

func init() {
	registerScenario(Scenario{
		Name: "erasure", Summary: "once a purge is reported erased, within the deadline, its values are in no file of any node",
		Run: runErasure, HasShortForm: true,
	})
}

// erasureRun tracks unique, incompressible values through the nodes' files.
type erasureRun struct {
	*Harness
	deadline time.Duration
	// values holds the first value of each key.
	values map[string][]byte
}

func runErasure(harness *Harness) {
	run := &erasureRun{Harness: harness, deadline: selectSize(harness, 24*time.Second, 12*time.Second), values: map[string][]byte{}}
	config := harness.NewClusterConfig()
	config.NodeCount, config.Load.AuditHistory = selectSize(harness, 7, 5), erasureHistory/4
	config.SplitKeys = [][]byte{[]byte("erasure/"), []byte(erasureSplitKey)}
	config.Settings = []string{disableBalancing, "--history=" + erasureHistory.String(), "--erasure-deadline=" + run.deadline.String()}
	harness.StartCluster(config)

	// These values reach the tables during the first step, beside one that is never deleted.
	run.putValues("erasure/b/kept", "erasure/b/split/1", "erasure/b/split/2", "erasure/c/down", "erasure/d/held", "erasure/e/destroyed", "erasure/x/moved")
	run.putLargeTable()
	run.eraseEveryKind("idle", nil)
	run.eraseFromLargeTable()
	if !harness.IsShort {
		harness.StartLoad(config.Load)
		run.eraseEveryKind("loaded", func() {
			leader, _ := harness.FindLeader([]byte(erasureSplitKey))
			harness.KillNodes(leader)
			harness.RestartNodes(leader)
		})
		run.eraseAfterSplitAndMove()
		run.eraseUnderHold()
		run.eraseWithNodeDown()
		run.eraseAfterDestruction()
		harness.RestoreCluster()
		harness.FinishLoad()
	}
	harness.ExpectAtLeast("kept_value_file_count", float64(len(run.findFiles("erasure/b/kept"))), local.DefaultNodeCount)
}

// putValues writes a new value under each key, in one write, and requires that a majority's files hold it.
func (run *erasureRun) putValues(keys ...string) { run.putValuesInBatch(&client.Batch{}, keys...) }

// putValuesInBatch is putValues with the operations of batch in the same write.
func (run *erasureRun) putValuesInBatch(batch *client.Batch, keys ...string) {
	for _, key := range keys {
		for range 16 {
			run.values[key] = binary.LittleEndian.AppendUint64(run.values[key], run.Random.Uint64())
		}
		batch.Put([]byte(key), run.values[key])
	}
	_, err := run.Client.Write(run.Context, batch)
	run.RequireNoError(err, "write the values")
	for _, key := range keys {
		if paths := run.findFiles(key); len(paths) < 3 {
			run.Abort("the search finds the value of %s in %d files, expected at least 3", key, len(paths))
		}
	}
}

const revisedKey = "erasure/b/large/0500/purged"

// putLargeTable surrounds revisedKey with so many rows that its erasure replaces only its block.
// It uses one write, because a flush between two writes would put revisedKey in a separate table.
func (run *erasureRun) putLargeTable() {
	var batch client.Batch
	for row := range 1000 {
		var value []byte
		for range 128 {
			value = binary.LittleEndian.AppendUint64(value, run.Random.Uint64())
		}
		batch.Put(fmt.Appendf(nil, "erasure/b/large/%04d", row), value)
	}
	run.putValuesInBatch(&batch, revisedKey)
}

func (run *erasureRun) eraseFromLargeTable() {
	run.waitUntilErased("large table", run.purgePrefixes(revisedKey), revisedKey)
	run.ExpectAtLeast("revision_count", run.SumCounter("store_engine_revision_count", run.Cluster.Nodes...), 1)
}

// findFiles returns the files that hold part of a value of keys, among those in the nodes' data
// directories and those that their processes have unlinked but keep open.
func (run *erasureRun) findFiles(keys ...string) (found []string) {
	for _, node := range run.ListOtherNodes() {
		paths := []string{node.LogPath}
		run.RequireNoError(filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				paths = append(paths, path)
			}
			return ignoreMissingFile(err)
		}), "list a node's files")
		if processID, err := node.GetProcessID(); err == nil {
			descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
			paths = append(paths, slices.DeleteFunc(descriptors, func(path string) bool {
				target, _ := os.Readlink(path)
				return !strings.HasPrefix(target, node.DataDirectory) || !strings.HasSuffix(target, " (deleted)")
			})...)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if !strings.HasPrefix(path, "/proc/") { // A descriptor may be closed and reused at any time.
				run.RequireNoError(ignoreMissingFile(err), "read a node's file")
			}
			if slices.ContainsFunc(keys, func(key string) bool {
				return bytes.Contains(content, run.values[key][16:32]) || bytes.Contains(content, run.values[key][96:112])
			}) {
				found = append(found, path)
			}
		}
	}
	return found
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (run *erasureRun) purgePrefixes(prefixes ...string) client.WriteResult {
	var spans []client.Span
	for _, prefix := range prefixes {
		spans = append(spans, client.NewPrefixSpan([]byte(prefix)))
	}
	result, err := run.CutoffClient.DeleteRange(run.Context, spans...)
	run.RequireNoError(err, "purge")
	return result
}

// waitForPurge polls a receipt until isExpected holds.
func (run *erasureRun) waitForPurge(result client.WriteResult, condition string, isExpected func(*pb.Purge) bool) {
	run.WaitUntil(condition, 3*run.deadline, func() error {
		ctx, cancel := context.WithTimeout(run.Context, statusTimeout)
		defer cancel()
		purge, err := pb.NewPurgesClient(run.Connection).GetPurge(ctx, &pb.GetPurgeRequest{Id: result.PurgeID})
		if err == nil && !isExpected(purge) {
			return fmt.Errorf("the receipt is %v", purge)
		}
		return err
	})
}

// waitUntilErased returns the time from the commit to the report, and then searches for the values of keys.
func (run *erasureRun) waitUntilErased(step string, result client.WriteResult, keys ...string) time.Duration {
	run.waitForPurge(result, "the purge is erased", func(purge *pb.Purge) bool { return purge.State == pb.PurgeState_PURGE_STATE_ERASED })
	elapsed := time.Since(result.CommitTimestamp.ToTime())
	if paths := run.findFiles(keys...); len(paths) > 0 {
		run.ReportFailure("%s: purge %s is reported erased, but %v hold a value of %v", step, result.PurgeID, paths, keys)
	}
	return elapsed
}

// requireDelayed requires that the purge is not erased at its deadline, and that its receipt gives the reason.
func (run *erasureRun) requireDelayed(result client.WriteResult, key string, reason pb.ErasureDelayReason, nodeIDs ...uint32) {
	run.Sleep(time.Until(result.CommitTimestamp.Add(run.deadline).ToTime()))
	run.waitForPurge(result, "the receipt names the delay "+reason.String(), func(purge *pb.Purge) bool {
		return slices.ContainsFunc(purge.Delays, func(delay *pb.ErasureDelay) bool {
			return delay.Reason == reason && slices.Equal(delay.NodeIds, nodeIDs)
		})
	})
	if len(run.findFiles(key)) == 0 {
		run.ReportFailure("no file holds the value of %s, so the delay %s was not tested", key, reason)
	}
}

// eraseEveryKind removes values that are still in the log, by each kind of write. A purge that
// commits last covers the report for them all.
func (run *erasureRun) eraseEveryKind(step string, injectFault func()) {
	run.PrintProgress("%s: deleting, overwriting, aborting and purging values", step)
	low, high := "erasure/a/"+step+"/", "erasure/z/"+step+"/"
	keys := []string{low + "deleted", low + "overwritten", low + "single/1", low + "cross/1", high + "cross/1", high + "refused"}
	run.putValues(keys[:3]...)
	run.putValues(keys[3:]...)
	var batch client.Batch
	batch.Put([]byte(low+"refused"), run.values[high+"refused"])
	batch.RequireAbsent([]byte(high + "refused"))
	if _, err := run.Client.Write(run.Context, &batch); !errors.Is(err, client.ErrPreconditionFailed) {
		run.Abort("a write with a false precondition returned %v", err)
	}
	batch.Reset()
	batch.Delete([]byte(low + "deleted"))
	batch.Put([]byte(low+"overwritten"), []byte("new"))
	batch.Delete([]byte(high + "refused"))
	_, err := run.Client.Write(run.Context, &batch)
	run.RequireNoError(err, "delete and overwrite values")
	run.purgePrefixes(low + "single/")
	result := run.purgePrefixes(low+"cross/", high+"cross/")
	if injectFault != nil {
		injectFault()
	}
	run.ExpectTimedAtMost(step+"_erasure_seconds", run.waitUntilErased(step, result, keys...).Seconds(), run.deadline.Seconds())
}

func (run *erasureRun) runCommand(arguments ...string) {
	output, err := run.RunCommand("", arguments...)
	run.RequireNoError(err, fmt.Sprintf("tidemark %q printed %q", arguments, output))
}

// eraseAfterSplitAndMove purges values in tables that a sibling shard shares, and in a removed replica.
func (run *erasureRun) eraseAfterSplitAndMove() {
	run.PrintProgress("splitting a shard and moving a replica around a purge")
	run.runCommand("shard", "split", "erasure/b/split/")
	result := run.purgePrefixes("erasure/b/split/", "erasure/x/")
	run.runCommand("shard", "split", "erasure/b/split/2")
	leader, descriptor := run.FindLeader([]byte("erasure/x/"))
	nodes := run.ListOtherNodes(leader)
	source := nodes[slices.IndexFunc(nodes, func(node *local.Node) bool { return descriptor.FindReplica(node.ID) != nil })]
	target := nodes[slices.IndexFunc(nodes, func(node *local.Node) bool { return descriptor.FindReplica(node.ID) == nil })]
	_, err := pb.NewFleetClient(run.Connection).MoveReplica(run.Context, &pb.MoveReplicaRequest{
		ShardId: descriptor.Id, FromNodeId: uint32(source.ID), ToNodeId: uint32(target.ID),
	})
	run.RequireNoError(err, "move a replica")
	elapsed := run.waitUntilErased("split and move", result, "erasure/b/split/1", "erasure/b/split/2", "erasure/x/moved")
	run.ExpectTimedAtMost("split_and_move_erasure_seconds", elapsed.Seconds(), run.deadline.Seconds())
	if _, descriptor = run.FindLeader([]byte("erasure/x/")); descriptor.FindReplica(source.ID) != nil {
		run.ReportFailure("shard %d still has a replica on node %d", descriptor.Id, source.ID)
	}
}

func (run *erasureRun) eraseUnderHold() {
	run.PrintProgress("purging under a GC hold that expires")
	const key = "erasure/d/held"
	// The latest timestamp of an idle shard is as old as the previous hold, so it is not used.
	before, err := run.Client.Get(run.Context, []byte(key), client.ReadOptions{Timestamp: client.NewTimestamp(time.Now())})
	run.RequireNoError(err, "read the value")
	run.RequireNoError(run.setGCHold(before.ReadTimestamp, run.deadline+5*time.Second), "set a GC hold")
	result := run.purgePrefixes(key)
	run.requireDelayed(result, key, pb.ErasureDelayReason_ERASURE_DELAY_REASON_GC_HOLD)
	if held, err := run.Client.Get(run.Context, []byte(key), client.ReadOptions{Timestamp: before.ReadTimestamp}); !held.Found {
		run.ReportFailure("the read at the held timestamp found no row: %v", err)
	}
	run.RecordMetric("held_erasure_seconds", run.waitUntilErased("hold", result, key).Seconds())
}

func (run *erasureRun) eraseWithNodeDown() {
	run.PrintProgress("purging while a node is down")
	const key = "erasure/c/down"
	node, _ := run.FindLeader([]byte(key))
	run.KillNodes(node)
	result := run.purgePrefixes(key)
	run.requireDelayed(result, key, pb.ErasureDelayReason_ERASURE_DELAY_REASON_UNREACHABLE_NODE, uint32(node.ID))
	restartTime := time.Now()
	run.RestartNodes(node)
	run.waitUntilErased("node down", result, key)
	run.ExpectTimedAtMost("erasure_after_restart_seconds", time.Since(restartTime).Seconds(), run.deadline.Seconds())
}

func (run *erasureRun) eraseAfterDestruction() {
	run.PrintProgress("purging after a disk is lost")
	const key = "erasure/e/destroyed"
	node, _ := run.FindLeader([]byte(key))
	run.RetireNodes(node)
	result := run.purgePrefixes(key)
	run.waitForPurge(result, "the receipt names the lost node", func(purge *pb.Purge) bool {
		return slices.ContainsFunc(purge.Delays, func(delay *pb.ErasureDelay) bool { return slices.Equal(delay.NodeIds, []uint32{uint32(node.ID)}) })
	})
	run.runCommand("node", "declare-destroyed", fmt.Sprint(node.ID), "--yes")
	run.RecordMetric("destroyed_erasure_seconds", run.waitUntilErased("destroyed disk", result, key).Seconds())
	run.runCommand("purge", "wait", result.PurgeID)
}
