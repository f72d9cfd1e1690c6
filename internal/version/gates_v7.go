package version

// The gates of release 0.14.0. A node of 0.13.0 understands none of their behaviors.
const (
	// LeaderPlacement lets one node of a cell claim all of its leaderships.
	LeaderPlacement Gate = 7
	// CounterGroups lets cross-shard writes that add to one counter share a round.
	CounterGroups Gate = 7
	// BoundedTables divides a sorted run into table files of bounded size.
	BoundedTables Gate = 7
	// LargeShards raises the default size at which a shard splits. A node of 0.13.0 would split the merged shards again.
	LargeShards Gate = 7
	// RestoredTables lets a restore send finished tables to the replicas, instead of logging their rows.
	RestoredTables Gate = 7
	// ZstdBlocks compresses the text in long-lived tables with Zstandard.
	ZstdBlocks Gate = 7
	// RouteTree makes nodes relay the directory's records to each other.
	RouteTree Gate = 7
	// DelegatedSweeps lets a node divide its visit of many shards among other nodes.
	DelegatedSweeps Gate = 7
	// AggregatedStatus lets a node report its healthy replicas in a short form.
	AggregatedStatus Gate = 7
	// EncryptedBackups lets the cluster encrypt the files of a repository.
	EncryptedBackups Gate = 7
	// LeaderZones keeps the leaderships in the zones that a setting names.
	LeaderZones Gate = 7
	// SessionReads lets a role have the session-read permission, and any verified replica answer such a read.
	SessionReads Gate = 7
	// UndoJobs makes an undo a job of the directory's leader. Its user may read what was within the history at the creation of its holds.
	UndoJobs Gate = 7
	// StoredReceiptStates lets receipts store the states for which the directory kept watermarks with spans.
	StoredReceiptStates Gate = 7
	// SubstituteWriters lets a follower write the backup files of a leader that cannot, which then keeps its leaderships.
	SubstituteWriters Gate = 7
	// ForeignPurges lets a merge record the purges that the log gaps of one of its shards cannot have lost.
	ForeignPurges Gate = 7
	// TrimmedPlans lets a node replace the shards in a recovery's plan by the IDs of the given-up purges.
	TrimmedPlans Gate = 7
)
