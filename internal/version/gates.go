package version

import "fmt"

// The cluster version says which replicated behavior and which stored formats a cluster uses. See docs/internals/compatibility.md.
const (
	// FirstClusterVersion is that of every cluster that was created before gates existed.
	FirstClusterVersion = 1
	// BaselineClusterVersion is the lowest at which a shard serves, and the only one at which the previous release may run beside
	// this one. An older shard or directory raises itself to it, so the gates up to it only govern the replay of stored logs.
	BaselineClusterVersion = 6
	// BaselineRelease is the only earlier release from which nodes upgrade one at a time.
	BaselineRelease = "0.13.0"
	// LatestClusterVersion is the highest version of a Gate.
	LatestClusterVersion = 7
)

// Gate names a behavior or format that an earlier release lacks. Its value is the first cluster version that has it.
type Gate uint32

const (
	// StrictClientFields makes a replica stop at an unknown field even within a client's message.
	StrictClientFields Gate = 2
	// ShardMerges lets adjacent shards merge.
	ShardMerges Gate = 2
	// Backups lets the cluster attach a repository, and restore one.
	Backups Gate = 3
	// BackupTakeOvers records take-overs and append tokens in a repository, and the plan of a restore and the repository of a recovery in the cluster.
	BackupTakeOvers Gate = 4
	// RemovedBounds makes the erasure of a purge wait for the shard bounds inside it.
	RemovedBounds Gate = 3
	// RetentionPolicies lets shards store retention policies, and remove rows by them.
	RetentionPolicies Gate = 3
	// ExtendedWrites adds commit timestamps in keys and values, adds, and lists of preconditions.
	ExtendedWrites Gate = 3
	// BoundPrefixes makes every deletion of a key that begins with a shard's start key mark that bound.
	BoundPrefixes Gate = 4
	// BoundWatermarks keeps the record of a removed shard bound until the cluster's erasure watermark has passed it.
	BoundWatermarks Gate = 5
	// SystemBounds applies BoundPrefixes and RemovedBounds to the system shards.
	SystemBounds Gate = 5
	// NameCutoffs stores and verifies the cutoff of a named purge's point deletes, and stores that a restore may have lost names.
	NameCutoffs Gate = 4
	// PartialBatches records which purges had puts, and the periods whose puts a restore has lost.
	PartialBatches Gate = 4
	// LoadFences makes a load skip the keys whose seal was removed after its filter.
	LoadFences Gate = 4
	// EarlyExposure makes a home shard commit a bound on the keys of other shards before it logs them.
	EarlyExposure Gate = 4
	// DecidedWriteKeys makes a Decide drop the values from the home shard's pending record.
	DecidedWriteKeys Gate = 4
	// CommitLimits bounds the commit timestamp of a prepared stamped key, so that it stands only for the keys below that bound.
	CommitLimits Gate = 4
	// SuspendedGC lets a successor end the history on time while it keeps the versions of the holds that it may lack.
	SuspendedGC Gate = 4
	// NamedRuns makes a shard keep the cutoffs of its last named purges after it has released their receipts.
	NamedRuns Gate = 5
	// NamedVersionIDs gives the puts of a named batch a request ID even if it lies in one shard.
	NamedVersionIDs Gate = 5
	// SuccessorChanges lets the change files of a successor continue those of its predecessor.
	SuccessorChanges Gate = 5
	// RecoveredRoles makes a recovery keep the newest roles that one of its members has a copy of.
	RecoveredRoles Gate = 5
	// IndexedOrigins stores the highest origin under a record of a table's index, if a loaded version makes it differ from the timestamp.
	IndexedOrigins Gate = 5
	// PolicyAuthors makes a shard store who set each retention policy.
	PolicyAuthors Gate = 5
	// InnerPolicyFences makes the removal of an inner policy outdate the fence of a change that shortens a retention.
	InnerPolicyFences Gate = 5
	// LogGaps makes a shard record the time that each recovery election skips, and pass it on to recovery plans and backup files.
	LogGaps Gate = 6
	// LoggedClockOffsets makes a shard log its leader's clock offset before a write, unless the directory has it.
	LoggedClockOffsets Gate = 6
)

// GatedFields has the gate of each stored protobuf field, command and enum value that release 0.7.0 lacks, by full name.
// The fields of a message that only gated fields refer to need no entry.
var GatedFields = map[string]Gate{
	"tidemark.manifest.Table.continues_run": BoundedTables,
	"tidemark.manifest.Table.shadows":       BoundedTables,
	"tidemark.manifest.Table.start":         BoundedTables,

	"tidemark.v1.CommitPlan.counter_group":  CounterGroups,
	"tidemark.shard.v1.Decide.preceding_id": CounterGroups,

	"tidemark.shard.v1.Command.merge_step":         ShardMerges,
	"tidemark.recovery.v1.Plan.detaches_backup":    Backups,
	"tidemark.shard.v1.Command.restore":            Backups,
	"tidemark.shard.v1.Metadata.restore":           Backups,
	"tidemark.shard.v1.Metadata.merge":             ShardMerges,
	"tidemark.shard.v1.Metadata.boundary":          ShardMerges,
	"tidemark.shard.v1.Split.boundary":             ShardMerges,
	"tidemark.v1.ShardDescriptor.merge_generation": ShardMerges,

	"tidemark.shard.v1.Metadata.removed_bounds":                 RemovedBounds,
	"tidemark.directory.v1.ClusterRecord.bounds_erased_through": RemovedBounds,
	"tidemark.directory.v1.ClusterRecord.bound_erasure_targets": RemovedBounds,

	"tidemark.shard.v1.Boundary.is_legacy": LargeShards,
	"tidemark.shard.v1.Restore.table":      RestoredTables,

	"tidemark.directory.v1.CacheFile.horizon": RouteTree,

	"tidemark.directory.v1.ClusterRecord.leveled_spans": StoredReceiptStates,
	"tidemark.shard.v1.LogGap.foreign_purge_ids":        ForeignPurges,
	"tidemark.shard.v1.MergeStep.source_purge_ids":      ForeignPurges,
	"tidemark.shard.v1.MergeStep.target_purge_ids":      ForeignPurges,
	"tidemark.v1.Hold.undo_id":                          UndoJobs,
	"tidemark.recovery.v1.Plan.trimmed":                 TrimmedPlans,

	"tidemark.v1.Error.read_timestamp":                        SessionReads, // Only responses have this field and the next.
	"tidemark.v1.NodeAddress.zone":                            SessionReads,
	"tidemark.v1.Role.session_read_spans":                     SessionReads,
	"tidemark.v1.RoleList.session_revocation_count":           SessionReads,
	"tidemark.v1.RoleList.confirmed_session_revocation_count": SessionReads,

	"tidemark.shard.v1.RemovedBound.is_recorded":     BoundPrefixes,
	"tidemark.shard.v1.MergeStep.KIND_MARK_BOUNDARY": BoundPrefixes,

	"tidemark.shard.v1.AdvanceGC.erased_through": BoundWatermarks,

	"tidemark.v1.Mutation.computation":          ExtendedWrites,
	"tidemark.v1.WriteRequest.preconditions":    ExtendedWrites,
	"tidemark.v1.WriteRequest.plan":             ExtendedWrites,
	"tidemark.v1.Error.precondition_index":      ExtendedWrites,
	"tidemark.v1.Error.add_position":            ExtendedWrites,
	"tidemark.shard.v1.Decide.commit_timestamp": ExtendedWrites,
	"tidemark.shard.v1.Decide.counters":         ExtendedWrites,
	"tidemark.shard.v1.Decide.read_failure":     ExtendedWrites,
	"tidemark.shard.v1.Resolve.counters":        ExtendedWrites,
	"tidemark.shard.v1.PendingWrite.counters":   ExtendedWrites,
	"tidemark.shard.v1.WriteResult.operation":   ExtendedWrites,

	"tidemark.shard.v1.Decide.commit_limit":         CommitLimits,
	"tidemark.shard.v1.PreparedWrite.commit_limit":  CommitLimits,
	"tidemark.shard.v1.PreparedWrite.stamped_spans": CommitLimits,

	"tidemark.v1.SealChange.retention":            RetentionPolicies,
	"tidemark.v1.PurgeOptions.policy_id":          RetentionPolicies,
	"tidemark.shard.v1.Receipt.policy_id":         RetentionPolicies,
	"tidemark.shard.v1.Metadata.retention_blocks": RetentionPolicies,

	"tidemark.recovery.v1.Plan.backup_reference":      BackupTakeOvers,
	"tidemark.recovery.v1.ShardPlan.resolved_through": SuccessorChanges,
	"tidemark.recovery.v1.Plan.roles":                 RecoveredRoles,

	"tidemark.shard.v1.Metadata.named_runs":                NamedRuns,
	"tidemark.shard.v1.ReleaseReceipts.recovery_timestamp": NamedRuns,
	"tidemark.shard.v1.Receipt.has_version_ids":            NamedVersionIDs,

	"tidemark.v1.CommitPlan.key_cutoff":                      NameCutoffs,
	"tidemark.shard.v1.RecordExposure.foreign_prefix_length": EarlyExposure,
	"tidemark.shard.v1.AdvanceGC.keeps_versions":             SuspendedGC,
	"tidemark.shard.v1.PendingWrite.value_hash":              DecidedWriteKeys,

	"tidemark.shard.v1.SetClusterVersion.log_gaps": LogGaps,
	"tidemark.shard.v1.Metadata.log_gaps":          LogGaps,
	"tidemark.recovery.v1.ShardPlan.log_gaps":      LogGaps,

	"tidemark.purge.v1.Claim.key_cutoff": NameCutoffs,
	"tidemark.shard.v1.Receipt.has_puts": PartialBatches,

	"tidemark.shard.v1.Command.change_clock_offsets": LoggedClockOffsets,
	"tidemark.shard.v1.Metadata.clock_offsets":       LoggedClockOffsets,
}

// IsEnabled reports whether clusterVersion has the gate's behavior. Whatever a shard logs or applies must pass that shard's
// State.ClusterVersion. Peer messages and the node's files may follow Directory.GetClusterVersion.
func (gate Gate) IsEnabled(clusterVersion uint32) bool { return clusterVersion >= uint32(gate) }

// CheckSupport fails if clusterVersion is above maxVersion, the highest that the binary supports.
func CheckSupport(clusterVersion, maxVersion uint32) error {
	if clusterVersion > maxVersion {
		return fmt.Errorf("cluster version %d needs a newer binary than this one, which supports up to %d: upgrade the binary",
			clusterVersion, maxVersion)
	}
	return nil
}
