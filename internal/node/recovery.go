package node

import (
	"errors"
	"fmt"

	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/store/diskspace"
)

// FrozenError is what Start returns for a node that waits for the plan of a recovery. The node has closed its files.
type FrozenError struct {
	State  recovery.NodeState
	Report *recovery.Report
}

func (frozen *FrozenError) Error() string {
	return fmt.Sprintf("node %d is frozen for a recovery; run 'tidemark recover' to complete it", frozen.Report.NodeId)
}

// openStore first applies a pending plan. A cluster with a recovery of an earlier release freezes, because it must found a successor.
func (node *Node) openStore(config Config) (err error) {
	options, state := node.makeStoreOptions(config), &node.recovery
	fileSystem := diskspace.WrapDataDirectory(config.FS, config.DataDirectory)
	if state.IsPlanPending {
		if err := applyPlan(options, fileSystem, *state); err != nil {
			return err
		}
		state.IsPlanPending = false
	}
	if state.FreezeToken == 0 {
		node.Store, err = store.Open(options)
		if err != nil || len(state.History) > 0 || !node.Store.Repair.HasLineage() {
			return err
		}
		state.FreezeToken = config.Random.Uint64() | 1
		if err := errors.Join(node.Close(), state.Write(fileSystem, config.DataDirectory)); err != nil {
			return err
		}
	}
	report := node.beginReport(config.Address)
	if err := directory.DescribeCacheFile(config.FS, config.DataDirectory, report); err != nil {
		return err
	}
	if err := store.DescribeFiles(options, report); err != nil {
		return err
	}
	return &FrozenError{*state, report}
}

func applyPlan(options store.Options, fileSystem env.FS, state recovery.NodeState) error {
	if err := store.ApplyPlan(options); err != nil {
		return err
	}
	if err := directory.ReplaceCacheFile(fileSystem, options.DataDirectory, options.Plan); err != nil {
		return err
	}
	state.IsPlanPending = false
	return state.Write(fileSystem, options.DataDirectory)
}

func (node *Node) beginReport(address string) *recovery.Report {
	report := node.recovery.MakeReport()
	report.IsStarting, report.Address, report.Plan = false, address, node.recovery.History.GetLastPlan()
	return report
}

// GetRecoveryState returns the state with which the node runs. It may be called on any goroutine.
func (node *Node) GetRecoveryState() recovery.NodeState { return node.recovery }

// MakeRecoveryReport describes the running node, for the preview of a recovery. It reads unapplied entries from disk.
func (node *Node) MakeRecoveryReport() (*recovery.Report, error) {
	report := node.beginReport(node.Directory.GetAddress(node.recovery.Owner.NodeID))
	node.Directory.DescribeRecords(report)
	return report, node.Store.Repair.DescribeLogs(report)
}
