package rejoin

import (
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// A witness proves that nothing ran on its own machine after the log's end. It cannot know that a
// copy of the disk has run on another machine. That copy had no witness, so it counted for nothing
// until a majority without it had logged a Rejoin. Every quorum that includes the superseded disk
// therefore includes a replica that holds that Rejoin. journal/moved-directories.md has the argument.

// isIntactAmong reports whether the replica id is Current, or is intact and none of statuses holds a
// Rejoin of it that its disk did not complete.
func isIntactAmong(statuses []Status, id identity.ReplicaID) bool {
	subject := findStatus(statuses, id)
	return subject != nil && subject.Record.IsIntact && (subject.IsCurrent || !slices.ContainsFunc(statuses, func(status Status) bool {
		return status.LoggedRejoins.GetTimestamp(id) > subject.Record.RejoinTimestamp
	}))
}

// findIntactQuorum reports whether the intact replicas among statuses are a quorum, and returns the highest
// generation in any log. They must also be a quorum of each later configuration that they have logged,
// under which a Rejoin may have been committed.
func findIntactQuorum(view *View, statuses []Status) (generation uint64, hasQuorum bool) {
	isIntact := func(id identity.ReplicaID) bool { return isIntactAmong(statuses, id) }
	generation = view.Generation
	for _, status := range statuses {
		if logged := status.LoggedDescriptor; logged.GetGeneration() > view.Generation {
			if isIntact(status.ID) && !logged.HasQuorum(isIntact) {
				return 0, false
			}
			generation = max(generation, logged.Generation)
		}
	}
	return generation, view.Voters.HasQuorum(isIntact)
}
