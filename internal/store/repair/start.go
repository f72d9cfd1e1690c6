package repair

import (
	"errors"

	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/shard"
)

// A start calls the methods of this file in their order here. They block.

// OpenEngine reads the loss record and opens the tables. If their manifest is corrupt or missing, the node's replicas are
// created again by snapshots, and the old tables stay until that is done.
func (manager *Manager) OpenEngine(engineOptions lsm.Options) (_ *lsm.Engine, recovered []lsm.Recovered, err error) {
	if err := manager.Loss.loadFile(manager.FS, manager.DataDirectory); err != nil {
		return nil, nil, err
	}
	engineOptions.SuspectTableNumbers = manager.Loss.ListSuspectTables()
	manager.engine, recovered, err = lsm.Open(engineOptions)
	if !errors.Is(err, lsm.ErrCorruption) {
		return manager.engine, recovered, err
	}
	if err := manager.checkDiscard(err); err != nil {
		return nil, nil, err
	}
	if err := manager.recordNodeLoss(err); err != nil {
		return nil, nil, err
	}
	if err := lsm.KeepFiles(engineOptions); err != nil {
		return nil, nil, err
	}
	engineOptions.MustExist = false
	manager.engine, recovered, err = lsm.Open(engineOptions)
	return manager.engine, recovered, err
}

// OpenLog opens the log, and records what it has lost.
func (manager *Manager) OpenLog(logOptions raftlog.Options, recovered []lsm.Recovered) (_ *raftlog.Log, err error) {
	logOptions.OnDataLoss, logOptions.GetCheckpointIndex = manager.recordLogLoss, makeCheckpointLookup(recovered)
	logOptions.IsRestorable = func(key raftlog.GroupKey) bool { return manager.Loss.IsAffected(key.ShardID) }
	manager.log, err = raftlog.Open(logOptions)
	return manager.log, err
}

// SelectUsableMachines returns the machines that can start, and the logs that continue none of machines.
func (manager *Manager) SelectUsableMachines(recovered []lsm.Recovered, machines []*shard.Machine) ([]*shard.Machine, []*raftlog.Group, error) {
	unusable := manager.listUnusableLogs(machines)
	if len(unusable) > 0 {
		if err := manager.checkDiscard(manager.describeUnusableLog(unusable[0].GetKey())); err != nil {
			return nil, nil, err
		}
	}
	machines, err := manager.keepUnusableLogs(unusable, recovered, machines)
	return machines, unusable, err
}

// RecordStartLosses durably records the replicas that are missing, corrupt or without their last entries, once the others are open.
func (manager *Manager) RecordStartLosses(unusable []*raftlog.Group) error {
	if err := manager.recordOrphanLogs(unusable); err != nil {
		return err
	}
	for local := range manager.Replicas.ListShards() {
		if local.Replica == nil {
			manager.MarkShardLoss(local.ID)
		} else if local.Replica.GetLogGroup().HasLostEntries() {
			manager.Logger.Error("the log lacks the entries after the replica's checkpoint", "shard", local.ID)
			manager.OnStartLoss()
			manager.MarkShardLoss(local.ID)
		}
	}
	if manager.Loss.isChanged {
		return manager.Loss.file.WriteMessage(manager.Loss.takeContents())
	}
	return nil
}

// FinishOpen ends what applies to one start only.
func (manager *Manager) FinishOpen() error {
	manager.clearSuspectTables()
	if manager.Loss.hasLoss { // An absent table may return. If the manifest does not name it, only the clock gives a higher number.
		manager.engine.SkipTableNumbers(uint64(max(manager.Loop.GetWallTime().UnixMilli(), 0)))
	}
	return manager.removeAcceptanceFile()
}
