package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
)

// restoreSource has the usable entries of a generation that is set aside. Gaps and corruption divide a generation into runs
// of valid batches. Each run can be replayed alone, because a segment's first batch repeats the state of every group.
type restoreSource struct {
	generation
	// groups has the most recent usable log of each replica. Its slots may be in any of the runs.
	groups []*Group
	// runGroups has the groups of every run, usable or not.
	runGroups map[GroupKey][]*Group
	// segments are the valid parts of all runs.
	segments        []SegmentSummary
	lowestTimestamp hlc.Timestamp
	// isIntact is set if the generation is one run of this node's segments.
	isIntact bool
	// endsAtWitness is the result of Log.endsAtWitness for a generation that this Open has set aside.
	endsAtWitness bool
}

// readGeneration replays every run of replayed. It changes no file.
func (log *Log) readGeneration(replayed generation) (*restoreSource, error) {
	source := &restoreSource{generation: replayed, runGroups: map[GroupKey][]*Group{}, lowestTimestamp: hlc.MaxTimestamp}
	indexesByKey := map[GroupKey]int{}
	for isFirstRun := true; ; isFirstRun = false {
		run := &Log{options: log.options, groupsByKey: map[GroupKey]*Group{}}
		summary, err := run.replayGeneration(replayed)
		if errors.Is(err, errRefusedSegment) {
			run.clearReplay()
		} else if err != nil {
			return nil, err
		} else {
			source.isIntact = isFirstRun && summary.Corruption == nil
		}
		for _, group := range run.groups {
			source.runGroups[group.key] = append(source.runGroups[group.key], group)
			// Entries that continue neither an earlier run nor the checkpoint must not displace those that do.
			isUsable := isFirstRun || group.baseIndex <= log.options.GetCheckpointIndex(group.key)
			index, isFound := indexesByKey[group.key]
			switch {
			case group.isReservation(), isFound && source.groups[index].isMoreRecentThan(group):
			case isFound && (group.prependEntries(source.groups[index]) || isUsable):
				source.groups[index] = group
			case !isFound && isUsable:
				indexesByKey[group.key], source.groups = len(source.groups), append(source.groups, group)
			}
		}
		source.segments = append(source.segments, summary.Segments...)
		for _, segment := range summary.Segments {
			source.lowestTimestamp = min(source.lowestTimestamp, segment.LowestTimestamp)
		}
		if summary.Corruption == nil {
			return source, nil
		}
		remainingNumbers := replayed.listSegmentNumbers()[max(len(summary.Segments), 1):]
		replayed.names = nil
		for _, number := range remainingNumbers {
			replayed.names = append(replayed.names, formatFileName(number, segmentSuffix))
		}
	}
}

// prependEntries extends the group to the base of earlier, if that has the entry before the group's first.
func (group *Group) prependEntries(earlier *Group) (isJoined bool) {
	if !earlier.hasEntry(group.baseIndex, group.baseTerm) {
		return false
	}
	group.slots = slices.Concat(earlier.slots[:group.baseIndex-earlier.baseIndex], group.slots)
	group.baseIndex, group.baseTerm = earlier.baseIndex, earlier.baseTerm
	return true
}

// prependRuns extends the group as far as the runs of sources reach. An index and a term identify
// all entries before them, so the order of the runs does not matter.
func (group *Group) prependRuns(sources []*restoreSource) {
	for {
		baseIndex := group.baseIndex
		for _, source := range sources {
			for _, earlier := range source.runGroups[group.key] {
				group.prependEntries(earlier)
			}
		}
		if group.baseIndex == baseIndex {
			return
		}
	}
}

// isMoreRecentThan compares the last entries as a Raft election does.
func (group *Group) isMoreRecentThan(other *Group) bool {
	return cmp.Or(
		cmp.Compare(group.getTerm(group.GetLastIndex()), other.getTerm(other.GetLastIndex())), cmp.Compare(group.GetLastIndex(), other.GetLastIndex())) > 0
}

// restoreGroups gives the replayed groups the entries that they lack and sources have, in memory. Those entries always precede a
// group's entries in the live generation. If that order would lose an entry, it returns why the live generation must be set aside.
// The caller must then call countSlots, or clearReplay.
func (log *Log) restoreGroups(sources []*restoreSource) (cause error) {
	if len(sources) == 0 {
		return nil
	}
	for _, group := range log.groups {
		hasLiveEntries := len(group.slots) > 0
		if group.prependRuns(sources); log.hasGap(group) && (hasLiveEntries || !log.options.IsRestorable(group.key)) {
			return fmt.Errorf("the log of shard %d starts after index %d, and no segment that is set aside joins it to its checkpoint", group.key.ShardID, group.baseIndex)
		}
	}
	for _, source := range sources {
		for _, restored := range source.groups {
			if !log.options.IsRestorable(restored.key) {
				continue
			}
			restored.prependRuns(sources)
			switch live := log.groupsByKey[restored.key]; {
			case live == nil, log.hasGap(live) && log.continuesCheckpoint(restored):
			case !restored.isMoreRecentThan(live):
				continue
			case live.baseIndex < restored.baseIndex && live.hasEntry(restored.baseIndex, restored.baseTerm):
				return fmt.Errorf("segments that are set aside continue the log of shard %d after index %d", live.key.ShardID, restored.baseIndex)
			case log.hasGap(restored) && log.continuesCheckpoint(live):
				continue
			}
			log.getOrCreateGroup(restored.key).replaceEntries(restored)
		}
	}
	return nil
}

// hasGap reports whether entries are missing between the group's checkpoint, if it has one, and its first entry.
func (log *Log) hasGap(group *Group) bool {
	checkpointIndex := log.options.GetCheckpointIndex(group.key)
	return checkpointIndex > 0 && group.baseIndex > checkpointIndex
}

// continuesCheckpoint reports whether the group has the entry after its checkpoint.
func (log *Log) continuesCheckpoint(group *Group) bool {
	checkpointIndex := log.options.GetCheckpointIndex(group.key)
	return group.baseIndex <= checkpointIndex && checkpointIndex < group.GetLastIndex()
}

// replaceEntries gives the group the entries of restored. The result is unverified, and keeps the later of the two terms.
func (group *Group) replaceEntries(restored *Group) {
	state := HardState{
		Term: group.state.Term, Vote: group.state.Vote, Commit: min(restored.state.Commit, restored.GetLastIndex()),
		RejoinTimestamp: max(group.state.RejoinTimestamp, restored.state.RejoinTimestamp),
	}
	if restored.state.Term > state.Term {
		state.Term, state.Vote = restored.state.Term, restored.state.Vote
	}
	group.uncachePrefix(len(group.slots))
	group.state, group.baseIndex, group.baseTerm, group.slots = state, restored.baseIndex, restored.baseTerm, slices.Clone(restored.slots)
}

// countSlots computes the sizes of the groups and the entry counts of the segments again, after restoreGroups.
func (log *Log) countSlots() {
	for _, segment := range log.segments {
		segment.entryCount = 0
	}
	for _, group := range log.groups {
		group.entryBytes = 0
		for _, location := range group.slots {
			group.entryBytes += int64(location.length)
			log.getSegment(location.segment).entryCount++
		}
	}
}
