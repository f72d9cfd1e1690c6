package store

import (
	"errors"
	"fmt"

	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/store/diskspace"
	"github.com/wilvane/tidemark/internal/store/offline"
)

// ApplyPlan turns the files of a frozen node into those of a member of the successor that options.Plan founds.
// It blocks. After a crash it must be repeated, before any Open.
func ApplyPlan(options Options) error {
	// Without a witness no replica is intact, so each shard's first election needs all of its voters that are members.
	offlineOptions := options
	offlineOptions.Plan, offlineOptions.Witness = nil, nil
	err := runOffline(offlineOptions, func(store offlineStore) error {
		return offline.ApplyPlan(offline.Files{
			NodeID: options.NodeID, Logger: options.Logger, Runner: store.runner, Log: store.log, Engine: store.engine,
			Replicas: replicaSet{store.Store}, Repair: store.Repair,
		}, options.Plan)
	})
	if err != nil {
		return fmt.Errorf("join the successor %d: %w", options.Plan.SuccessorId, err)
	}
	options.FS = diskspace.WrapDataDirectory(options.FS, options.DataDirectory)
	return options.getLayout().ReplaceClusterMarkers()
}

// DescribeFiles is DescribeLogs for a node that is not running.
func DescribeFiles(options Options, report *recovery.Report) error {
	if err := options.getLayout().CheckClusterMarkers(); err != nil {
		return err
	}
	return runOffline(options, func(store offlineStore) error { return store.Repair.DescribeLogs(report) })
}

// offlineStore has opened its files, but neither starts replicas nor handles messages. Its methods block.
type offlineStore struct {
	*Store
	runner *offline.Runner
}

// runOffline calls use with the node's files. Its changes to the log are durable on return.
func runOffline(options Options, use func(offlineStore) error) error {
	runner := &offline.Runner{Clock: options.Loop}
	options.Loop, options.Executor, options.OnFailure = runner, runner, runner.RecordFailure
	options.FS = offline.BlockingFS{FS: options.FS}
	opened, err := openFiles(options)
	if err != nil {
		return err
	}
	store := offlineStore{opened, runner}
	if err = use(store); err == nil {
		err = runner.SyncLog(store.log)
	}
	return errors.Join(err, store.Close())
}
