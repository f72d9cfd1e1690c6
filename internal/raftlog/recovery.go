package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
)

// maxSegmentBytes keeps offsets within 32 bits.
const maxSegmentBytes = 1 << 30

// errRefusedSegment matches the error for a segment that may not be this node's.
var errRefusedSegment = errors.New("refuse")

// Open recovers the log in options.Directory, or creates it. It blocks on I/O. After corruption
// it continues with the valid prefix, and reports the damage in GetStats.
func Open(options Options) (*Log, error) {
	options.SegmentBytes = min(cmp.Or(options.SegmentBytes, DefaultSegmentBytes), maxSegmentBytes)
	options.CacheBytes = cmp.Or(options.CacheBytes, DefaultCacheBytes)
	log := &Log{options: options, groupsByKey: map[GroupKey]*Group{}, isSubmitScheduled: true}
	log.submitCallback = log.submitBatch
	if err := log.recoverFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("open log in %s: %w", options.Directory, err), log.Close())
	}
	return log, nil
}

func (log *Log) recoverFiles() error {
	if err := log.options.FS.MakeDirectory(log.options.Directory); err != nil {
		return err
	}
	names, err := log.options.FS.List(log.options.Directory)
	if err != nil {
		return err
	}
	generations := splitGenerations(names)
	live := generations[len(generations)-1]
	log.replayAllowance = log.options.ReplayBytes
	summary, err := log.replayGeneration(live)
	if err != nil {
		return err
	}
	log.stats.Corruption, log.stats.HadTornTail = summary.Corruption, summary.HasTornTail
	var sources []*restoreSource
	for _, earlier := range generations[:len(generations)-1] {
		source, err := log.readGeneration(earlier)
		if err != nil {
			return err
		}
		sources = append(sources, source)
	}
	if cause := cmp.Or(log.findDataLoss(summary), log.restoreGroups(sources)); cause != nil && log.options.OnDataLoss != nil {
		source, err := log.readGeneration(live)
		if err != nil {
			return fmt.Errorf("%w; %w", cause, err)
		}
		source.endsAtWitness = log.endsAtWitness(live)
		if err := log.options.OnDataLoss(cause); err != nil {
			return err
		}
		if live, err = log.startGeneration(live); err != nil {
			return err
		}
		log.clearReplay()
		sources, summary = append(sources, source), &Summary{obsoleteNames: live.names}
		if err := log.restoreGroups(sources); err != nil {
			return err
		}
	}
	log.checkWitness(summary)
	if err := log.removeObsoleteFiles(summary.obsoleteNames); err != nil {
		return err
	}
	nextNumber := max(live.firstNumber, 1)
	for index, recovered := range summary.Segments {
		if err := log.adoptSegment(recovered, index == len(summary.Segments)-1); err != nil {
			return err
		}
		nextNumber = recovered.Number + 1
	}
	if err := log.adoptSources(sources); err != nil {
		return err
	}
	// The new segment makes the new lineage, the restored groups, and the IsVerified flags that checkWitness cleared, durable.
	log.lastSequence = summary.getLastSequence()
	if len(summary.Segments) == 0 && log.options.Witness != nil { // The witness then reveals a return of the replaced log.
		_, log.lastSequence = log.options.Witness.Load()
	}
	log.startSegment(nextNumber, nil)
	return log.writeBatchesDurably()
}

// replayGeneration reads the valid prefix of replayed into the log's groups, and checks its owner. It changes no file.
func (log *Log) replayGeneration(replayed generation) (*Summary, error) {
	replicaErrors := map[uint64]error{} // By segment number.
	var getCheckpointIndex func(GroupKey) uint64
	if log.replayAllowance > 0 {
		getCheckpointIndex = log.options.GetCheckpointIndex
	}
	summary, err := scanner{
		fileSystem: log.options.FS, directory: log.options.Directory, workerCount: log.options.ScanWorkerCount,
		prepareRecords: func(records []Record) { prepareReplay(records, getCheckpointIndex) },
		visitRecords: func(segmentNumber uint64, records []Record) {
			for index := range records {
				if err := log.options.Ownership.CheckReplica(records[index].Key.ReplicaID); err != nil {
					replicaErrors[segmentNumber] = err
				}
				log.replayRecord(segmentNumber, &records[index])
			}
			log.evictEntries()
		},
	}.scanGeneration(replayed)
	if err != nil {
		return nil, err
	}
	log.dropUnprovenPrefix(summary)
	return summary, log.checkOwners(summary, replicaErrors)
}

func (log *Log) clearReplay() {
	log.segments, log.groups, log.replayedRemovals = nil, nil, nil
	log.stats.CacheBytes = 0
	clear(log.groupsByKey)
}

func (log *Log) replayRecord(segmentNumber uint64, record *Record) {
	segment := log.getOrAddSegment(segmentNumber)
	group := log.getOrCreateGroup(record.Key)
	// A group whose earlier records have retired is in term 0 too, but is not verified.
	wasReservation := group.isReservation() && group.state.IsVerified
	group.applyRecordHeader(record)
	if record.IsRemoval && !wasReservation {
		log.replayedRemovals = append(log.replayedRemovals, record.Key)
		return
	}
	group.replayEntries(segment, record)
}

// getOrAddSegment returns a recovered segment, and adds those up to it that had no records.
func (log *Log) getOrAddSegment(number uint64) *segment {
	newSegment := func(number uint64) *segment {
		return &segment{header: SegmentHeader{Number: number}, own: noContents, stale: noContents}
	}
	if len(log.segments) == 0 {
		log.segments = append(log.segments, newSegment(number))
	}
	for number < log.segments[0].header.Number {
		log.segments = slices.Insert(log.segments, 0, newSegment(log.segments[0].header.Number-1))
	}
	for number > log.getActiveSegment().header.Number {
		log.segments = append(log.segments, newSegment(log.getActiveSegment().header.Number+1))
	}
	return log.getSegment(number)
}

// dropUnprovenPrefix treats the whole log as corrupt if the damage precedes every segment that names an owner.
// Nothing then proves that the valid prefix is this node's.
func (log *Log) dropUnprovenPrefix(summary *Summary) {
	isOwned := func(segment SegmentSummary) bool { return segment.Owner != identity.Owner{} }
	if summary.Corruption == nil || !log.options.Ownership.IsRequired || slices.ContainsFunc(summary.Segments, isOwned) {
		return
	}
	// Appended names are removed first, so a crash cannot leave the prefix without the damage.
	for _, segment := range summary.Segments {
		summary.obsoleteNames = append(summary.obsoleteNames, formatFileName(segment.Number, segmentSuffix))
	}
	summary.Segments = nil
	log.clearReplay()
}

// checkOwners refuses a segment of another node. Segments of an earlier release can only precede those that name the owner.
// replicaErrors has the results of Ownership.CheckReplica for their records.
func (log *Log) checkOwners(summary *Summary, replicaErrors map[uint64]error) error {
	hasOwnedSegment := false
	for index, segment := range summary.Segments {
		ownership := log.options.Ownership
		ownership.IsRequired = hasOwnedSegment || ownership.IsRequired && index == len(summary.Segments)-1
		if err := cmp.Or(ownership.CheckOwner(segment.Owner), replicaErrors[segment.Number]); err != nil {
			return fmt.Errorf("%w %s: %w; restore the node's own segments, or replace the volume", errRefusedSegment, formatFileName(segment.Number, segmentSuffix), err)
		}
		hasOwnedSegment = segment.Owner != identity.Owner{}
	}
	return nil
}

// findDataLoss returns the proof that synced batches are missing, or nil. Sequences continue across
// lineages, so a directory that has run on another machine since the witness's last batch is beyond it.
func (log *Log) findDataLoss(summary *Summary) error {
	switch count := len(summary.Segments); {
	case summary.Corruption != nil:
		return summary.Corruption
	case count == 0 && log.options.MustExist:
		return fmt.Errorf("directory %s has no log segment", log.options.Directory)
	case count > 0 && log.options.Witness != nil:
		if _, sequence := log.options.Witness.Load(); sequence > summary.getLastSequence() {
			return fmt.Errorf("the log ends with batch %d, but batch %d was synced", summary.getLastSequence(), sequence)
		}
	}
	return nil
}

// checkWitness starts a new lineage, and clears the IsVerified flags unless the log holds every
// batch that was ever acknowledged.
func (log *Log) checkWitness(summary *Summary) {
	log.lineage = log.options.Random.Uint64() | 1
	if log.options.Witness != nil && summary.Corruption == nil && len(summary.Segments) > 0 {
		lineage, sequence := log.options.Witness.Load()
		last := summary.Segments[len(summary.Segments)-1]
		// The parent matches if an earlier Open passed this check and died before it updated the witness.
		if lineage != 0 && (lineage == last.Lineage || lineage == last.ParentLineage) && summary.getLastSequence() >= sequence {
			log.stats.IsWitnessed, log.parentLineage = true, lineage
			return
		}
	}
	for _, group := range log.groups {
		group.state.IsVerified = false
	}
}

// removeObsoleteFiles removes the newest first, so that a crash leaves no gap between segments.
// The first sync also makes the names that Scan saw durable.
func (log *Log) removeObsoleteFiles(names []string) error {
	fileSystem, directory := log.options.FS, log.options.Directory
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		if err := fileSystem.Remove(path.Join(directory, name)); err != nil {
			return err
		}
		if err := fileSystem.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}

// adoptSegment opens a recovered segment and cuts off what follows its valid batches.
func (log *Log) adoptSegment(recovered SegmentSummary, isLast bool) error {
	segment := log.getOrAddSegment(recovered.Number)
	segment.header, segment.length = recovered.SegmentHeader, recovered.ValidBytes
	age := log.options.Loop.GetWallTime().Sub(recovered.CreationTime.ToTime())
	segment.creationTime = log.options.Loop.GetMonotonicTime() - max(age, 0)
	segment.addTimestamp(recovered.LowestTimestamp)
	var err error
	if segment.file, err = log.options.FS.Open(log.getPath(recovered.Number, segmentSuffix)); err != nil {
		return err
	}
	if err := segment.file.Truncate(recovered.ValidBytes); err != nil {
		return err
	}
	if !isLast {
		return segment.file.Sync()
	}
	return rewriteLastBatch(segment.file, recovered)
}

// rewriteLastBatch makes a recovered segment durable. After a failed sync, the page cache can hold data that the disk never gets.
func rewriteLastBatch(file env.File, recovered SegmentSummary) error {
	lastBatch := make([]byte, recovered.ValidBytes-recovered.lastBatchOffset)
	if count, err := file.ReadAt(lastBatch, recovered.lastBatchOffset); count < len(lastBatch) {
		return err
	}
	return writeDurably(file, lastBatch, recovered.lastBatchOffset)
}

// WasRemoved reports whether the log held a removal of this group's key when it was opened. Segments retire in
// order, so the removal of a split's child outlasts the split's entry.
func (group *Group) WasRemoved() bool { return group.log.WasRemoved(group.key) }
