package simulation

import "github.com/wilvane/tidemark/internal/checker"

// checkVersionTimestamps requires that a key and a commit timestamp identify one acknowledged mutation.
func (cluster *cluster) checkVersionTimestamps() {
	type keyTimestamp struct {
		key       string
		timestamp uint64
	}
	versions := map[keyTimestamp]checker.Mutation{}
	for _, write := range cluster.history.acknowledged {
		for _, mutation := range write.Mutations {
			version := keyTimestamp{mutation.Key, write.Commit}
			if other, isFound := versions[version]; isFound && other != mutation {
				cluster.reportFailure("two writes of key %q were acknowledged with timestamp %d", mutation.Key, write.Commit)
			}
			versions[version] = mutation
		}
	}
}
