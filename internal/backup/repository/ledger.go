package repository

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
)

// maxUnfiledBytes is the size at which the receipts of recent segments move to a file.
const maxUnfiledBytes = 4 << 20

// segmentFileCount is the number of change files that make a checkpoint as due as one segment does.
// A reader opens each that follows the checkpoint, but several at once.
const segmentFileCount = 8

// maxSegmentBatchCount limits the segments that a reader holds before it applies them.
const maxSegmentBatchCount = 128

// ErrConflict matches the error of a call during which another writer has changed the ledger.
var ErrConflict = errors.New("another writer has changed the ledger")

// Ledger is the result of a repository's segments up to one sequence. Its methods must not overlap.
type Ledger struct {
	*Repository
	// State has no rules. Its messages are immutable.
	State *backuppb.Checkpoint
	rules shard.SpanRules
	// checkpointSequence is that of the newest known checkpoint, or zero.
	checkpointSequence uint64
	// addedFileCount is the number of change files that are in the catalog, and not in that checkpoint.
	addedFileCount uint64
	// expiredStreamTimestamp is the highest timestamp of a stream that is known to have lost a file to the expiry.
	expiredStreamTimestamp hlc.Timestamp
	// countedSequences has the last sequence of each change stream in the checkpoint and the later segments.
	countedSequences map[string]uint64
}

// LoadLedger returns a ledger that includes every append that succeeded before the call.
func (repository *Repository) LoadLedger() (*Ledger, error) {
	ledger, err := repository.attemptLoad()
	for attemptCount := 1; attemptCount < 3 && errors.Is(err, ErrConflict); attemptCount++ {
		ledger, err = repository.attemptLoad()
	}
	return ledger, err
}

func (repository *Repository) attemptLoad() (*Ledger, error) {
	head := new(backuppb.Head)
	headError := repository.readMessage(headName, head)
	if headError != nil && !errors.Is(headError, fs.ErrNotExist) {
		return nil, headError
	}
	first, err := repository.findCheckpoint()
	if err != nil {
		return nil, err
	}
	summary := &backuppb.Summary{WriterClusterId: repository.marker.FirstWriterClusterId}
	state := &backuppb.Checkpoint{Summary: summary, Catalog: new(backuppb.Catalog)}
	ledger := &Ledger{Repository: repository, State: state, checkpointSequence: first}
	readError := ledger.readSegments(head.Sequence)
	// A later checkpoint lets its writer remove these files, and a delayed writer create other ones with their names.
	if last, err := repository.findCheckpoint(); err != nil {
		return nil, err
	} else if last != first {
		return nil, ErrConflict
	}
	if readError == nil && ledger.State.Sequence > 0 {
		readError = headError
	}
	return ledger, readError
}

// ReadHeadSequence returns a lower bound of the ledger's last sequence.
func (repository *Repository) ReadHeadSequence() (uint64, error) {
	head := new(backuppb.Head)
	if err := repository.readMessage(headName, head); !errors.Is(err, fs.ErrNotExist) {
		return head.Sequence, err
	}
	return 0, nil
}

func (repository *Repository) findCheckpoint() (sequence uint64, _ error) {
	names, err := repository.store.ListDirectory(checkpointDirectory, "", objectstore.Unlimited)
	for _, name := range names {
		if len(name) == sequenceDigitCount {
			sequence = max(sequence, parseSequence(name))
		}
	}
	return sequence, err
}

func (ledger *Ledger) readSegments(minSequence uint64) error {
	if ledger.checkpointSequence > 0 {
		if err := ledger.readMessage(path.Join(checkpointDirectory, formatSequence(ledger.checkpointSequence)), ledger.State); err != nil {
			return err
		}
		ledger.rules, ledger.State.Rules = changeRules(ledger.rules, nil, ledger.State.Rules), nil
		if ledger.State.Summary.GetFileCutoff() == 0 {
			ledger.expiredStreamTimestamp = findExpiredStreamTimestamp(ledger.State.Catalog)
		}
	}
	ledger.resetCountedSequences()
	return ledger.readSegmentsThrough(minSequence, func(*backuppb.Segment) {})
}

// readSegmentsThrough applies the next segments until one above minSequence is missing, and passes each to visit.
// It reads those through minSequence concurrently, because the ledger does not advance while a new writer loads it.
// Above that, each batch is twice as long as the last, so that a slow reader overtakes a running writer.
func (ledger *Ledger) readSegmentsThrough(minSequence uint64, visit func(*backuppb.Segment)) error {
	for readAheadCount := uint64(1); ; {
		first, count := ledger.State.Sequence+1, readAheadCount
		if first <= minSequence {
			count = min(minSequence-first+1, maxSegmentBatchCount)
		} else {
			readAheadCount = min(2*readAheadCount, maxSegmentBatchCount)
		}
		segments := make([]*backuppb.Segment, count)
		err := objectstore.RunAll(ledger.store, len(segments), func(index int) error {
			segment := new(backuppb.Segment)
			err := ledger.readMessage(path.Join(segmentDirectory, formatSequence(first+uint64(index))), segment)
			if err == nil {
				segments[index] = segment
			}
			return err
		})
		for index := 0; index < len(segments) && segments[index] != nil; index++ {
			ledger.applySegment(segments[index])
			visit(segments[index])
		}
		if errors.Is(err, fs.ErrNotExist) && ledger.State.Sequence >= minSequence {
			ledger.repairHighestTimestamp()
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (ledger *Ledger) applySegment(segment *backuppb.Segment) {
	state := ledger.State
	state.Sequence, state.Summary, state.Receipts = state.Sequence+1, segment.Summary, append(state.Receipts, segment.Receipts...)
	if segment.ReceiptFile != nil {
		state.ReceiptFiles, state.Receipts = append(state.ReceiptFiles, segment.ReceiptFile), nil
	}
	state.ReceiptFiles = slices.DeleteFunc(state.ReceiptFiles, func(file *backuppb.ReceiptFile) bool {
		return file.HighestCommitTimestamp <= segment.RemovedReceiptsThrough
	})
	ledger.rules = changeRules(ledger.rules, segment.RemovedRules, segment.AddedRules)
	state.Settings, state.Catalog = cmp.Or(segment.Settings, state.Settings), cmp.Or(segment.Catalog, state.Catalog)
	for _, mark := range segment.Marks {
		index, isFound := ledger.findMarkIndex(mark.PurgeId)
		if isFound {
			state.Marks[index] = mark
		} else {
			state.Marks = slices.Insert(state.Marks, index, mark)
		}
	}
	state.Catalog.Runs = append(state.Catalog.Runs, segment.Bases...)
	ledger.applyCountedStreams(segment)
	ledger.applyExpiries(segment.Expiries)
}

func (ledger *Ledger) findMarkIndex(purgeID string) (index int, isFound bool) {
	return slices.BinarySearchFunc(ledger.State.Marks, purgeID, func(mark *backuppb.PurgeMark, id string) int {
		return strings.Compare(mark.PurgeId, id)
	})
}

// GetMarkedState returns the state in the mark of a purge, or zero if it has none.
func (ledger *Ledger) GetMarkedState(purgeID string) pb.PurgeState {
	if index, isFound := ledger.findMarkIndex(purgeID); isFound {
		return ledger.State.Marks[index].State
	}
	return 0
}

// AppendSegment makes segment the next one, unless another writer has appended since the ledger was loaded. nonce is random.
// After at most checkpointInterval segments it writes a checkpoint. After an error the outcome is unknown; load the ledger again,
// or repeat the call if State.Sequence is unchanged.
func (ledger *Ledger) AppendSegment(segment *backuppb.Segment, nonce, checkpointInterval uint64) error {
	store, sequence := ledger.store, ledger.State.Sequence+1
	if sequence == 1 { // A ledger that has segments but no head is damaged.
		if err := ledger.writeMessage(headName, &backuppb.Head{}, store.ReplaceFile); err != nil {
			return err
		}
	}
	for _, added := range segment.Receipts {
		added.Sequence = sequence
	}
	unfiled := &backuppb.ReceiptList{Receipts: slices.Concat(ledger.State.Receipts, segment.Receipts)}
	isCheckpointDue := sequence+ledger.addedFileCount/segmentFileCount >= ledger.checkpointSequence+checkpointInterval ||
		unfiled.SizeVT() >= maxUnfiledBytes
	if isCheckpointDue && len(unfiled.Receipts) > 0 {
		name := fmt.Sprintf("%s/%s-%016x", receiptDirectory, formatSequence(sequence), nonce)
		segment.ReceiptFile = &backuppb.ReceiptFile{Name: name}
		for _, filed := range unfiled.Receipts {
			segment.ReceiptFile.HighestCommitTimestamp = max(segment.ReceiptFile.HighestCommitTimestamp, filed.Receipt.CommitTimestamp)
		}
		if err := ledger.writeMessage(name, unfiled, store.ReplaceFile); err != nil {
			return err
		}
	}
	name := path.Join(segmentDirectory, formatSequence(sequence))
	if err := ledger.writeMessage(name, segment, store.CreateFile); errors.Is(err, fs.ErrExist) {
		return ErrConflict
	} else if err != nil {
		return err
	}
	// The name was also free if a checkpoint has replaced the real segment with this sequence.
	if newest, err := ledger.findCheckpoint(); err != nil {
		return err
	} else if newest != ledger.checkpointSequence {
		return ErrConflict
	}
	ledger.applySegment(segment)
	if err := ledger.writeMessage(headName, &backuppb.Head{Sequence: sequence}, store.ReplaceFile); err != nil || !isCheckpointDue {
		return err
	}
	return ledger.writeCheckpoint()
}

func (ledger *Ledger) writeCheckpoint() error {
	state := ledger.State
	state.Rules = ledger.ListRules(keyspan.Span{})
	err := ledger.writeMessage(path.Join(checkpointDirectory, formatSequence(state.Sequence)), state, ledger.store.ReplaceFile)
	state.Rules, ledger.checkpointSequence, ledger.addedFileCount = nil, state.Sequence, 0
	ledger.resetCountedSequences()
	if err != nil {
		return err
	}
	return cmp.Or(ledger.removeGarbage(), ledger.rotateMarkerKey())
}

// removeGarbage removes what the segments up to the checkpoint have introduced, and it does not reference. No later
// segment references that either, so even a writer that was fenced long ago may do this.
func (ledger *Ledger) removeGarbage() error {
	isReferenced := map[string]bool{path.Join(checkpointDirectory, formatSequence(ledger.checkpointSequence)): true}
	for _, file := range ledger.State.ReceiptFiles {
		isReferenced[file.Name] = true
	}
	var failure error
	for _, directory := range []string{checkpointDirectory, segmentDirectory, receiptDirectory} {
		names, err := ledger.store.ListDirectory(directory, "", objectstore.Unlimited)
		names = slices.DeleteFunc(names, func(name string) bool {
			sequence := parseSequence(name)
			return sequence == 0 || sequence > ledger.checkpointSequence || isReferenced[path.Join(directory, name)]
		})
		failure = cmp.Or(failure, err, objectstore.RunAll(ledger.store, len(names), func(index int) error {
			return ledger.store.RemoveFile(path.Join(directory, names[index]))
		}))
	}
	return failure
}

// ReadReceiptFile returns the receipts in one of a checkpoint's files.
func (repository *Repository) ReadReceiptFile(name string) ([]*backuppb.LedgerReceipt, error) {
	list := new(backuppb.ReceiptList)
	err := repository.readMessage(name, list)
	return list.Receipts, err
}

// VisitReceipts passes each receipt that committed above committedAfter to visit.
func (ledger *Ledger) VisitReceipts(committedAfter uint64, visit func(*backuppb.LedgerReceipt)) error {
	visitList := func(receipts []*backuppb.LedgerReceipt) {
		for _, next := range receipts {
			if next.Receipt.CommitTimestamp > committedAfter {
				visit(next)
			}
		}
	}
	for _, file := range ledger.State.ReceiptFiles {
		if file.HighestCommitTimestamp > committedAfter {
			receipts, err := ledger.ReadReceiptFile(file.Name)
			if err != nil {
				return err
			}
			visitList(receipts)
		}
	}
	visitList(ledger.State.Receipts)
	return nil
}
