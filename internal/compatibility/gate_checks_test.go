package compatibility_test

import (
	"errors"
	"fmt"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/version"
)

func (upgrade *rollingUpgrade) getRepositoryURL() string {
	return "file://" + upgrade.Cluster.Nodes[0].DataDirectory + "-backups"
}

// checkAppendToken reads the last segment of the ledger, which an earlier release must be able to continue.
func (upgrade *rollingUpgrade) checkAppendToken(isEnabled bool) error {
	if !version.Backups.IsEnabled(upgrade.listNodes().ClusterVersion) {
		return nil
	}
	store, err := objectstore.Open(upgrade.Context, upgrade.getRepositoryURL())
	if err != nil {
		return err
	}
	opened, err := repository.Open(store, nil)
	if err != nil {
		return err
	}
	ledger, err := opened.LoadLedger()
	if err != nil {
		return err
	}
	if hasToken := ledger.State.Summary.AppendToken != 0; hasToken != isEnabled {
		return fmt.Errorf("the last segment has an append token: %t, expected %t", hasToken, isEnabled)
	}
	return nil
}

// checkUndoDryRun requires that the purge stays in force either way. A node that ignored the dry run would mark it undone.
func (upgrade *rollingUpgrade) checkUndoDryRun(isEnabled bool) error {
	var batch client.Batch
	batch.DeleteRange(client.NewSpan([]byte("undo/a"), []byte("undo/b")))
	written, err := upgrade.CutoffClient.Write(upgrade.Context, &batch)
	if err != nil {
		return err
	}
	_, err = upgrade.Client.MarkPurgeUndoneWithOptions(upgrade.Context, written.PurgeID, client.UndoOptions{IsDryRun: true})
	if isEnabled && err != nil {
		return err
	} else if !isEnabled && !strings.Contains(fmt.Sprint(err), "a dry run needs cluster version") {
		return errors.Join(errors.New("expected a refusal of the dry run"), err)
	}
	receipt, err := upgrade.Client.GetPurge(upgrade.Context, written.PurgeID)
	if err == nil && receipt.GetState() == pb.PurgeState_PURGE_STATE_UNDONE {
		return fmt.Errorf("the dry run has marked the purge %s undone", written.PurgeID)
	}
	return err
}

// checkLimitWithInnerPolicy shortens the retention of two shards, under a limit of one. An inner policy governs the second.
// The limit does not apply to the load, which allows large purges.
func (upgrade *rollingUpgrade) checkLimitWithInnerPolicy(isEnabled bool) error {
	if !version.RetentionPolicies.IsEnabled(upgrade.listNodes().ClusterVersion) {
		return nil
	}
	prefix := fmt.Sprintf("limited/%d/", upgrade.stepCount)
	for _, arguments := range [][]string{
		{"retention", "set", "--start", prefix + "inner", "--end", prefix + "z", "--keep", "forever", "--yes"},
		{"purge", "settings", "--max-shards", "1"},
		{"shard", "split", prefix + "inner"},
	} {
		if err := upgrade.runTidemark(arguments...); err != nil {
			return err
		}
	}
	err := upgrade.runTidemark("retention", "set", "--start", prefix, "--end", prefix+"z", "--keep", "1d", "--yes")
	upgrade.RequireNoError(upgrade.runTidemark("purge", "settings", "--max-shards", fmt.Sprint(purge.DefaultMaxShardCount)), "restore the limit")
	if isEnabled {
		return err
	} else if !strings.Contains(fmt.Sprint(err), "above the limit") {
		return errors.Join(errors.New("expected a refusal of the policy for its two shards"), err)
	}
	return nil
}
