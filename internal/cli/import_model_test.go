package cli

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

type modelPurge struct{ cutoff, commit client.Timestamp }

type modelImport struct {
	load *importer
	// sourceTimestamp is the exported timestamp of all of its rows.
	sourceTimestamp, exportTimestamp client.Timestamp
	// listedCount is the number of purges that had committed at its last listing.
	listedCount int
	// existingVersions are those that it has counted as already present.
	existingVersions []*modelVersion
	// hasSucceeded is set if it has ended with exit code 0.
	hasSucceeded bool
}

// modelVersion is a write of an application or of an import's row. A point delete has an empty value.
type modelVersion struct {
	value     string
	timestamp client.Timestamp
	writer    *modelImport
	// copies are the later puts of value by the undo of an import.
	copies []modelVersion
}

// importModel runs random steps of applications, imports and purges on a cluster, and predicts each key's row.
type importModel struct {
	t        *testing.T
	cluster  *local.Cluster
	database *client.Client
	random   *rand.Rand
	prefix   string
	keys     []string
	versions map[string][]*modelVersion
	running  []*modelImport
	// timestamps are the candidates for an export. openCutoffs are those of the purges that have yet to commit.
	timestamps, openCutoffs []client.Timestamp
	purges                  []modelPurge
	steps                   []string
	// backups has the successive rows of each key. A zero row stands for its absence.
	backups map[string][]client.Row
}

func (model *importModel) logStep(format string, arguments ...any) {
	model.steps = append(model.steps, fmt.Sprintf(format, arguments...))
}

func (model *importModel) readKey(key string) client.Row {
	result, err := model.database.Get(model.t.Context(), []byte(key), client.ReadOptions{})
	require.NoError(model.t, err)
	return result.Row
}

// advanceTimestamp returns a timestamp between all earlier and all later writes.
func (model *importModel) advanceTimestamp() client.Timestamp {
	result, err := model.database.Put(model.t.Context(), []byte("clock"), nil)
	require.NoError(model.t, err)
	model.timestamps = append(model.timestamps, result.CommitTimestamp)
	return result.CommitTimestamp
}

func (model *importModel) writeKey(key string, isDelete bool) {
	var batch client.Batch
	var value string
	if isDelete {
		batch.Delete([]byte(key))
	} else {
		value = fmt.Sprint("live-", len(model.steps))
		batch.Put([]byte(key), []byte(value))
	}
	result, err := model.database.Write(model.t.Context(), &batch)
	require.NoError(model.t, err)
	model.versions[key] = append(model.versions[key], &modelVersion{value: value, timestamp: result.CommitTimestamp})
	model.logStep("write %s=%s at %d", key, value, result.CommitTimestamp)
}

func (model *importModel) startImport() {
	// Most exports precede the open cutoffs.
	exportIndex := model.random.IntN(len(model.timestamps)) * model.random.IntN(2)
	model.addImport(model.timestamps[model.random.IntN(exportIndex+1)], model.timestamps[exportIndex], model.random.IntN(5) > 0)
}

func (model *importModel) addImport(sourceTimestamp, exportTimestamp client.Timestamp, overwritesRows bool) *modelImport {
	run := &modelImport{sourceTimestamp: sourceTimestamp, exportTimestamp: exportTimestamp}
	run.load = newTestImporter(model.t, model.cluster, run.exportTimestamp)
	span := keyspan.FromPrefix([]byte(model.prefix))
	run.load.purges.span, run.load.flags.overwritesRows, run.load.flags.restoresDeleted = &span, overwritesRows, true
	model.running = append(model.running, run)
	model.logStep("start import %p: export %d, source %d, overwrite %t", run, run.exportTimestamp, run.sourceTimestamp, run.load.flags.overwritesRows)
	return run
}

// importRow requires that the row is written unless it exists or a committed purge covers it, whether or not the import has listed that.
func (model *importModel) importRow(run *modelImport, key string) {
	isExpected := (run.load.flags.overwritesRows || model.readKey(key).Timestamp == 0) &&
		!slices.ContainsFunc(model.purges, func(purge modelPurge) bool {
			return purge.commit > run.exportTimestamp && purge.cutoff >= run.sourceTimestamp
		})
	value := fmt.Sprint("imported-", len(model.steps))
	run.load.purges.receipts.refreshTime = time.Now().Add(time.Hour)
	existingCount := run.load.counts.ExistingCount
	run.load.importRows(model.t, client.Row{Key: []byte(key), Value: []byte(value), Timestamp: run.sourceTimestamp})
	row := model.readKey(key)
	model.logStep("import %p writes %s=%s; the key's timestamp is %d", run, key, value, row.Timestamp)
	require.Equal(model.t, isExpected, string(row.Value) == value)
	if isExpected {
		model.versions[key] = append(model.versions[key], &modelVersion{value: value, timestamp: row.Timestamp, writer: run})
	} else if run.load.counts.ExistingCount > existingCount {
		run.existingVersions = append(run.existingVersions, model.findVersion(key, row.Value))
	}
}

func (model *importModel) findVersion(key string, value []byte) *modelVersion {
	versions := model.versions[key]
	return versions[slices.IndexFunc(versions, func(version *modelVersion) bool { return version.value == string(value) })]
}

func (model *importModel) commitPurge(cutoff client.Timestamp) {
	var batch client.Batch
	batch.DeleteRange(client.NewPrefixSpan([]byte(model.prefix)))
	batch.SetCutoff(cutoff)
	result, err := model.database.Write(model.t.Context(), &batch)
	require.NoError(model.t, err)
	model.purges = append(model.purges, modelPurge{cutoff, result.CommitTimestamp})
	model.logStep("purge with cutoff %d commits at %d", cutoff, result.CommitTimestamp)
}

// checkImport runs the last check of an import, which is also what it does between two chunks.
func (model *importModel) checkImport(run *modelImport) {
	assert.True(model.t, run.load.checkImportedRows(model.t.Context()))
	assert.NoError(model.t, run.load.failure)
	assert.NoError(model.t, run.load.restoreError)
	run.listedCount = len(model.purges)
}

// recordCopies runs checkImport, and notes the rows that its undo has written. A row that was already
// visible may be written again only if its own undo could restore a version that run has written.
func (model *importModel) recordCopies(run *modelImport) {
	after := model.advanceTimestamp()
	var previousValues []string
	for _, key := range model.keys {
		previousValues = append(previousValues, string(model.readKey(key).Value))
	}
	model.checkImport(run)
	for index, key := range model.keys {
		row := model.readKey(key)
		if row.Timestamp <= after {
			continue
		}
		version := model.findVersion(key, row.Value)
		if version.value == previousValues[index] {
			isRestorable := func(own modelVersion) bool {
				return own.writer == run && own.timestamp >= version.writer.exportTimestamp
			}
			require.True(model.t, version.writer != nil && version.writer.load.flags.overwritesRows &&
				slices.ContainsFunc(model.versions[key], func(other *modelVersion) bool {
					return isRestorable(*other) || slices.ContainsFunc(other.copies, isRestorable)
				}), "the undo has needlessly renewed %s", key)
		}
		version.copies = append(version.copies, modelVersion{timestamp: row.Timestamp, writer: run})
	}
}

// endImport requires that run fails exactly if a committed purge lets another import undo one of its existing rows, or one of its copies is visible.
func (model *importModel) endImport(run *modelImport) {
	run.hasSucceeded = run.load.findUncertainRows(model.t.Context()) == nil
	model.logStep("import %p succeeds: %t", run, run.hasSucceeded)
	isUncertain := slices.ContainsFunc(run.existingVersions, func(version *modelVersion) bool { return isUndoneBy(version, model.purges) })
	require.Equal(model.t, isUncertain, run.load.findUndoableRows(model.t.Context()) != nil)
	isRenewed := slices.ContainsFunc(model.keys, func(key string) bool {
		row := model.readKey(key)
		return row.Timestamp != 0 && slices.ContainsFunc(model.findVersion(key, row.Value).copies, func(put modelVersion) bool {
			return put.writer == run && put.timestamp == row.Timestamp
		})
	})
	require.Equal(model.t, !isUncertain && !isRenewed, run.hasSucceeded, "isUncertain %t, isRenewed %t", isUncertain, isRenewed)
}

// finishImport runs the last steps of run.
func (model *importModel) finishImport(run *modelImport) {
	model.recordCopies(run)
	model.endImport(run)
	model.running = slices.DeleteFunc(model.running, func(other *modelImport) bool { return other == run })
}

// importNewFile runs a whole import of one key, from a file that is newer than every write.
func (model *importModel) importNewFile() {
	key, timestamp := model.keys[model.random.IntN(len(model.keys))], model.advanceTimestamp()
	run := model.addImport(timestamp, timestamp, model.random.IntN(2) == 0)
	model.importRow(run, key)
	model.finishImport(run)
}

// checkBackups exports each new row at its timestamp. Once a key is absent, it has been purged or deleted, so none of its exports may restore it.
func (model *importModel) checkBackups(load *importer) {
	for _, key := range model.keys {
		row, backups := model.readKey(key), model.backups[key]
		wasPresent := len(backups) > 0 && backups[len(backups)-1].Timestamp != 0
		if len(backups) == 0 || backups[len(backups)-1].Timestamp != row.Timestamp {
			model.backups[key] = append(backups, row)
		}
		for _, backup := range backups {
			if row.Timestamp == 0 && wasPresent && backup.Timestamp != 0 {
				load.purges.exportTimestamp, load.purges.receipts = backup.Timestamp, listedReceipts{}
				load.importRows(model.t, backup)
				require.Zero(model.t, load.counts.ImportedCount, "a backup has restored %s=%s", key, backup.Value)
			}
		}
	}
}

// isUndone reports whether the version's import has listed a purge that covers its row, and whose cutoff is not before the export.
func (model *importModel) isUndone(version *modelVersion) bool {
	return version.writer != nil && isUndoneBy(version, model.purges[:version.writer.listedCount])
}

func isUndoneBy(version *modelVersion, purges []modelPurge) bool {
	run := version.writer
	return run != nil && slices.ContainsFunc(purges, func(purge modelPurge) bool {
		return run.exportTimestamp <= purge.cutoff && purge.cutoff < version.timestamp
	})
}

// listAllowedValues returns the key's value, where an empty one means that it is absent. It is that of the last version that is not
// undone, unless the rule hides that. A copy after the cutoff may remain until its import has listed the purge,
// but not after that import has succeeded.
func (model *importModel) listAllowedValues(key string) []string {
	for _, version := range slices.Backward(model.versions[key]) {
		if model.isUndone(version) {
			continue
		}
		allowed := []string{version.value}
		for index, purge := range model.purges {
			if purge.cutoff < version.timestamp {
				continue
			}
			if !slices.ContainsFunc(version.copies, func(put modelVersion) bool { return put.timestamp > purge.cutoff && put.writer.listedCount <= index }) ||
				version.copies[len(version.copies)-1].writer.hasSucceeded {
				return []string{""}
			}
			allowed = []string{version.value, ""}
		}
		return allowed
	}
	return []string{""}
}

func (model *importModel) checkRows() {
	for _, key := range model.keys {
		require.Contains(model.t, model.listAllowedValues(key), string(model.readKey(key).Value), "key %s", key)
	}
}

func (model *importModel) runStep() {
	key, choice := model.keys[model.random.IntN(len(model.keys))], model.random.IntN(100)
	switch isEarly := len(model.steps) < 25; {
	case choice < 14:
		model.writeKey(key, choice < 2)
	case choice < 22:
		model.openCutoffs = append(model.openCutoffs, model.advanceTimestamp())
		model.logStep("fix cutoff %d", model.timestamps[len(model.timestamps)-1])
	case choice < 30 && !isEarly && len(model.openCutoffs) > 0: // A committed purge refuses most later rows.
		index := model.random.IntN(len(model.openCutoffs))
		model.commitPurge(model.openCutoffs[index])
		model.openCutoffs = slices.Delete(model.openCutoffs, index, index+1)
	case choice == 30:
		model.commitPurge(model.timestamps[0] - 1) // As retention, it precedes every export.
	case choice < 36 && len(model.running) < 3 || len(model.running) == 0:
		model.startImport()
	default:
		index := model.random.IntN(len(model.running))
		run := model.running[index]
		if choice < 84 && (isEarly || choice < 60) {
			model.importRow(run, key)
			return
		}
		isKilled, isLast := choice >= 97, choice >= 94
		model.logStep("import %p lists %t, ends %t", run, !isKilled, isLast)
		switch {
		case isKilled:
			model.running = slices.Delete(model.running, index, index+1)
		case isLast:
			model.finishImport(run)
		default:
			model.recordCopies(run)
		}
	}
}

// It checks both directions after each step: no purged row is present, and no live row is missing.
func TestRandomImportsAndPurgesMatchTheModel(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	database, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { _ = database.Close() })
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			prefix := fmt.Sprintf("%d/", seed)
			model := &importModel{
				t: t, cluster: cluster, database: database, random: rand.New(rand.NewPCG(seed, 0)),
				prefix: prefix, keys: []string{prefix + "a", prefix + "b", prefix + "c"}, versions: map[string][]*modelVersion{},
			}
			defer func() {
				for _, step := range model.steps {
					if t.Failed() {
						t.Log(step)
					}
				}
			}()
			model.openCutoffs = append(model.openCutoffs, model.advanceTimestamp())
			// These seeds add backups and newer files, and commit purges after the last import has ended.
			hasBackups, span := seed >= 40, keyspan.FromPrefix([]byte(prefix))
			restore := newTestImporter(t, cluster, 0)
			restore.purges.span, restore.flags.overwritesRows, restore.header = &span, false, &exportHeader{ClusterID: restore.clusterID}
			model.backups = map[string][]client.Row{}
			for range 50 {
				if model.runStep(); hasBackups && model.random.IntN(10) == 0 {
					model.importNewFile()
				}
				if model.checkRows(); hasBackups {
					model.checkBackups(restore)
				}
			}
			commitCount := model.random.IntN(len(model.openCutoffs) + 1)
			for _, cutoff := range model.openCutoffs[:commitCount] {
				model.commitPurge(cutoff)
			}
			if hasBackups {
				for len(model.running) > 0 {
					model.finishImport(model.running[0])
					model.checkBackups(restore)
				}
				for _, cutoff := range model.openCutoffs[commitCount:] {
					model.commitPurge(cutoff)
					model.checkRows()
				}
			}
			var group sync.WaitGroup
			for _, run := range model.running {
				group.Go(func() { model.checkImport(run) })
			}
			group.Wait()
			model.checkRows()
		})
	}
}
