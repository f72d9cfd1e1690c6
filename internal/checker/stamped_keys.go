package checker

import (
	"encoding/binary"
	"slices"
)

func (write *Write) getExtension() Extension {
	if write.Extension == nil {
		return Extension{}
	}
	return *write.Extension
}

func (put StampedPut) makeKey(commit uint64) string {
	return put.Prefix + string(binary.BigEndian.AppendUint64(nil, commit)) + put.Suffix
}

// substituteTimestamps returns the writes of history with their stamped puts among their mutations. It omits those of a
// write whose commit timestamp no response and no row has revealed.
func substituteTimestamps(history History) []Write {
	if !slices.ContainsFunc(history.Writes, func(write Write) bool { return write.Extension != nil }) {
		return history.Writes
	}
	commits := map[ValueHash]uint64{}
	for _, read := range history.Reads {
		for _, row := range read.Rows {
			commits[row.Value] = max(commits[row.Value], row.Timestamp)
		}
	}
	writes := slices.Clone(history.Writes)
	for index := range writes {
		write := &writes[index]
		puts, commit := write.getExtension().StampedPuts, write.Commit
		for _, put := range puts {
			if commit == 0 {
				commit = commits[put.Value]
			}
		}
		for _, mutation := range write.Mutations {
			if commit == 0 && !mutation.IsDelete {
				commit = commits[mutation.Value]
			}
		}
		for _, put := range puts {
			if commit != 0 {
				write.Mutations = append(slices.Clip(write.Mutations), Mutation{Key: put.makeKey(commit), Value: put.Value})
			}
		}
	}
	return writes
}

// checkPollingReaders requires that no two writes have one stamped key, and that a read which returns a stamped key has a
// timestamp at or above every lower key of its prefix. The check of its rows then shows that a polling reader misses none.
func (checker *Checker) checkPollingReaders(history History) {
	commits := map[string]uint64{}
	for _, write := range history.Writes {
		for _, put := range write.getExtension().StampedPuts {
			key := put.makeKey(write.Commit)
			if commits[key] != 0 {
				checker.reportViolation(KindDuplicateWrite, "two writes have the stamped key %q", key)
			}
			commits[key] = write.Commit
		}
	}
	for _, read := range history.Reads {
		for _, row := range read.Rows {
			if commits[row.Key] > read.Timestamp {
				checker.reportViolation(KindUnexpectedRow, "a read at %d has the key %q, which is stamped later", read.Timestamp, row.Key)
			}
		}
	}
}

// listAllMutations adds the write's adds, and the highest keys of the stamped puts that it has not committed, to its mutations.
func (write *Write) listAllMutations() []Mutation {
	mutations, extension := slices.Clip(write.Mutations), write.getExtension()
	for _, add := range extension.Adds {
		mutations = append(mutations, Mutation{Key: add.Key})
	}
	for _, put := range extension.StampedPuts {
		if write.Outcome == OutcomeNotApplied {
			mutations = append(mutations, Mutation{Key: put.makeKey(infiniteTimestamp)})
		}
	}
	return mutations
}
