package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/node"
)

// Counts says how often a run reached each fault, rare branch and kind of check.
type Counts map[string]uint64

// Add adds other to counts.
func (counts Counts) Add(other Counts) {
	for name, count := range other {
		counts[name] += count
	}
}

// String lists the counts by name, one per line.
func (counts Counts) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "%12d  %s\n", counts[name], name)
	}
	return text.String()
}

func countIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

// addNode adds the counters of one process, unless it is nil.
func (counts Counts) addNode(process *node.Node) {
	if process == nil {
		return
	}
	counts.addAdmission(process.Admission.GetStats())
	if tableCount := process.Backups.GetStats().RestoredTableCount; tableCount > 0 { // Only the seeds of backups restore.
		counts["restore: adopted tables"] += tableCount
	}
	store, coordinator := process.Store.GetStats(), process.Coordinator.GetStats()
	counts.Add(Counts{
		"replica: elections won":                    store.Replicas.ElectionsWon,
		"replica: recovery elections":               store.Replicas.RecoveryElections,
		"replica: leadership transfers":             store.Replicas.LeaderTransfers,
		"replica: rejoins":                          store.Replicas.Rejoins,
		"replica: outdated despite its witness":     store.Replicas.OutdatedCopies,
		"shard: scans served from a cached page":    store.PageCache.HitCount,
		"replica: verified by the witness":          store.Replicas.WitnessVerifications,
		"replica: lost entries detected":            store.Replicas.TermRequests,
		"replica: membership changes":               store.Replicas.MembershipChanges,
		"replica: commits learned from a peer":      store.Replicas.PeerCommits,
		"replica: joint configurations ended early": store.Replicas.EarlyConfigurations,
		"replica: session reads":                    store.Replicas.SessionReads,
		"replica: rounds of direct reads":           store.Replicas.FetchRounds,
		"replica: splits":                           store.Replicas.Splits,
		"replica: overload refusals":                store.Replicas.RefusedRequests,
		"merge: finished":                           process.Directory.Merges.GetStats().FinishedCount,
		"merge: cancelled":                          process.Directory.Merges.GetStats().CancelledCount,
		"store: checkpoints":                        store.Replicas.Checkpoints,
		"store: tables revised":                     uint64(store.Engine.RevisionCount),
		"store: pages at the work limit":            uint64(store.Engine.LimitedPageCount),
		"store: pages through a visibility index":   uint64(store.Engine.IndexedPageCount),
		"store: compactions":                        uint64(store.Engine.CompactionCount),
		"store: snapshots installed":                store.InstalledSnapshots,
		"store: snapshots of tables":                store.SentTableSnapshots,
		"store: snapshots from a follower":          store.SentDelegatedSnapshots,
		"store: replicas removed":                   store.RemovedReplicas,
		"store: bytes scrubbed":                     store.ScrubbedBytes,
		"store: corrupt replicas":                   store.CorruptReplicas,
		"log: segments recycled":                    store.Log.RecycledCount,
		"log: entries read from files":              store.Log.CacheMissCount,
		"log: entries rewritten":                    store.Log.RewrittenCount,
		"log: torn tails":                           countIf(store.Log.HadTornTail),
		"log: corruption found":                     countIf(store.Log.Corruption != nil),
		"coordinator: commits":                      coordinator.CommitCount,
		"coordinator: commits in a counter group":   coordinator.GroupedCommitCount,
		"coordinator: aborts":                       coordinator.AbortCount,
		"coordinator: decision queries":             coordinator.DecisionQueryCount,
		"coordinator: hedged session reads":         coordinator.SessionHedgeCount,
		"coordinator: relayed requests":             coordinator.RelayCount,
		"coordinator: multi-shard reads":            coordinator.MultiShardReadCount,
		"coordinator: reads that suspend commits":   coordinator.SuspendingReadCount,
	})
}

func (counts Counts) addReport(report checker.Report) {
	counts.Add(Counts{
		"checked: writes":                  uint64(report.WriteCount),
		"checked: unknown outcomes":        uint64(report.UnknownWriteCount),
		"checked: range deletes":           uint64(report.RangeDeleteCount),
		"checked: reads":                   uint64(report.ReadCount),
		"checked: session reads":           uint64(report.SessionReadCount),
		"checked: rows returned":           uint64(report.ReadRowCount),
		"checked: ties with a cutoff":      uint64(report.TieCount),
		"checked: rows removed by a purge": uint64(report.RemovedRowCount),
	})
}
