//go:build clones

package lsm

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
)

// With the build tag clones, a node can give each ten tenants of the workload the aged tables of one template. It then has
// the indexes, caches and cold reads of a full disk. It is for measurements only. See journal/cloned-nodes.md.
const (
	// tenantCountVariable names the number of tenants that get clones. Without it, the engine is the usual one.
	tenantCountVariable = "CLONED_TENANTS"
	// mergeRateVariable names the MB/s at which one merge of clones after another stands in for all compactions.
	mergeRateVariable = "CLONE_MERGE_RATE"
	// cloneInterval is the period at which trees get their clones, and the template leaves the page cache.
	cloneInterval = 50 * time.Millisecond
)

// cloner adds clones to the trees of an engine.
type cloner struct {
	engine *Engine
	// directory has the output of BenchmarkAgedShard, whose tables are references.
	directory  string
	references []*manifestpb.Table
	groupCount int
}

func isClone(live liveTable) bool { return live.file.number.IsClone() }

// hasClones stops the tree's own compactions. Those of equal trees would all be due together, and fill the disk.
func (view *View) hasClones() bool { return slices.ContainsFunc(view.tables, isClone) }

// startCloning uses the directory template beside the executable. Its goroutines run until the process ends.
func (engine *Engine) startCloning() error {
	if os.Getenv(tenantCountVariable) == "" {
		return nil
	}
	tenantCount, countError := strconv.Atoi(os.Getenv(tenantCountVariable))
	mergeRate, rateError := strconv.ParseFloat(os.Getenv(mergeRateVariable), 64)
	executable, pathError := os.Executable()
	cloner, openError := newCloner(engine, filepath.Join(filepath.Dir(executable), "template"), tenantCount)
	if err := errors.Join(countError, rateError, pathError, openError); err != nil {
		return fmt.Errorf("clone tables by %s and %s: %w", tenantCountVariable, mergeRateVariable, err)
	}
	go cloner.repeatForTrees(cloner.attachClones)
	go cloner.evictTemplate()
	if mergeRate > 0 {
		engine.options.PaceCompaction = newFixedPacer(mergeRate * 1e6)
		go cloner.repeatForTrees(mergeClones)
	}
	return nil
}

func newCloner(engine *Engine, directory string, tenantCount int) (*cloner, error) {
	set := &engine.files
	set.lastNumber = 0
	for number, file := range set.files {
		if number.IsClone() {
			file.referenceCount++ // See openClone.
		} else {
			set.lastNumber = max(set.lastNumber, number)
		}
	}
	cloner := &cloner{engine: engine, directory: directory, groupCount: tenantCount / table.TemplateTenantCount}
	encoded, err := os.ReadFile(filepath.Join(directory, "tables.json"))
	if err != nil {
		return nil, err
	}
	return cloner, json.Unmarshal(encoded, &cloner.references)
}

// newFixedPacer counts the time between two calls towards the pause.
func newFixedPacer(bytesPerSecond float64) func(byteCount int) {
	var flow struct {
		mutex   sync.Mutex
		endTime time.Time
	}
	return func(byteCount int) {
		flow.mutex.Lock()
		defer flow.mutex.Unlock()
		time.Sleep(time.Until(flow.endTime.Add(time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second)))))
		flow.endTime = time.Now()
	}
}

func (cloner *cloner) repeatForTrees(visit func(*Tree) error) {
	engine := cloner.engine
	for range time.Tick(cloneInterval) {
		engine.mutex.Lock()
		trees := slices.Collect(maps.Values(engine.trees))
		engine.mutex.Unlock()
		for _, tree := range trees {
			if err := visit(tree); err != nil && !errors.Is(err, ErrClosed) {
				panic(err)
			}
		}
	}
}

func (cloner *cloner) getTemplatePath(reference *manifestpb.Table) string {
	return filepath.Join(cloner.directory, table.Number(reference.Number).GetFileName())
}

// evictTemplate keeps the reads of clones cold, although they share the template's pages. An eviction interrupts all cores, so
// it skips the files without any.
func (cloner *cloner) evictTemplate() {
	var files []*os.File
	for _, reference := range cloner.references {
		file, err := os.Open(cloner.getTemplatePath(reference))
		if err != nil {
			panic(err)
		}
		files = append(files, file)
	}
	for range time.Tick(cloneInterval) {
		for _, file := range files {
			var counts unix.Cachestat_t
			if unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &counts, 0) != nil || counts.Cache > 0 {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // The next round tries again.
			}
		}
	}
}

// attachClones waits for the tree's first row, by which time its shard has its bounds and its nodes. It also waits for a
// watermark, below which the clones then count as erased.
func (cloner *cloner) attachClones(tree *Tree) error {
	view := tree.peekView()
	if view == nil || tree.shardID.IsSystem() || view.hasClones() || view.getErasedThrough() == 0 || len(view.tables) == 0 && tree.GetBufferBytes() == 0 {
		return nil
	}
	var groupIndexes []int
	for groupIndex := range cloner.groupCount {
		if view.span.Overlaps(keyspan.Span{Start: table.MakeClonePrefix(groupIndex), End: table.MakeClonePrefix(groupIndex + 1)}) {
			groupIndexes = append(groupIndexes, groupIndex)
		}
	}
	clones, err := cloner.openRuns(view.version, groupIndexes)
	if err != nil || len(clones) == 0 {
		return err
	}
	for !tree.shadowSearch.isPending.CompareAndSwap(false, true) {
		time.Sleep(cloneInterval)
	}
	defer tree.shadowSearch.isPending.Store(false)
	tree.shadowSearch.recoverSearched(clones)
	tree.shadowSearch.sampledKeys = nil
	attachment := &Compaction{tree: tree, splitCount: tree.splitCount.Load()}
	return attachment.commitTables(func(current *version, _ *manifestpb.Checkpoint) []liveTable {
		for run := range listRuns(current.tables) {
			runID := cloner.engine.lastRunID.Add(1)
			for _, live := range run {
				live.runID = runID
				clones = append(clones, live)
			}
		}
		return clones
	})
}

// openRuns joins the clones of each of the template's runs into one run.
func (cloner *cloner) openRuns(current *version, groupIndexes []int) (clones []liveTable, _ error) {
	var runID uint64
	for tableIndex, reference := range cloner.references {
		if !reference.ContinuesRun {
			runID = cloner.engine.lastRunID.Add(1)
		}
		for _, groupIndex := range groupIndexes {
			file, err := cloner.openClone(current, table.MakeCloneNumber(groupIndex, tableIndex), reference)
			if err != nil {
				return nil, err
			}
			if current.span.Overlaps(file.Span) {
				shadows := decodeShadows(file.SpaceSamples, &manifestpb.SampleShadows{}) // A node that has run for a while has searched them.
				clones = append(clones, liveTable{file: file, span: file.Span, runID: runID, gcThreshold: current.gcThreshold, shadows: shadows})
			}
		}
	}
	sortTables(clones)
	return clones, nil
}

// openClone never releases its reference, because a new table may overwrite an obsolete one, and so the template.
func (cloner *cloner) openClone(current *version, number table.Number, reference *manifestpb.Table) (*tableFile, error) {
	engine, set := cloner.engine, &cloner.engine.files
	set.mutex.Lock()
	file := set.files[number]
	if file == nil {
		file = &tableFile{number: number, referenceCount: 1, erasedThrough: current.getErasedThrough()}
		set.files[number] = file
		set.indexWatermark(file)
	}
	set.mutex.Unlock()
	err := os.Symlink(cloner.getTemplatePath(reference), filepath.Join(engine.options.Directory, number.GetFileName()))
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return file, engine.openReferencedTable(file, reference)
}

func mergeClones(tree *Tree) error {
	view := tree.peekView()
	if view == nil || !view.hasClones() {
		return nil
	}
	return (&Compaction{tree: tree, splitCount: tree.splitCount.Load(), inputs: filterTables(view.tables, isClone)}).Run()
}
