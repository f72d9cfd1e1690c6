package version

// The gates of release 0.14.0. A node of 0.13.0 understands none of their behaviors.
const (
	// LeaderPlacement lets one node of a cell claim all of its leaderships.
	LeaderPlacement Gate = 7
	// DelegatedFloorPolls lets the leader of a participant run the floor poll of a cross-shard write.
	DelegatedFloorPolls Gate = 7
	// CompressedPages lets a node send a compressed page of a scan to a peer.
	CompressedPages Gate = 7
	// SessionReads lets any verified replica answer a read that carries a session token.
	SessionReads Gate = 7
	// BoundedTables divides a sorted run into table files of bounded size.
	BoundedTables Gate = 7
	// CompressedLog compresses the batches of the Raft log.
	CompressedLog Gate = 7
	// FileSnapshots lets a snapshot consist of finished table files.
	FileSnapshots Gate = 7
	// RouteTree makes nodes relay the directory's records to each other.
	RouteTree Gate = 7
	// AggregatedStatus lets a node report its healthy replicas in a short form.
	AggregatedStatus Gate = 7
	// RequestDeadlines makes a forwarded request carry its remaining time.
	RequestDeadlines Gate = 7
	// MultiScans lets one request read several spans, optionally without an order across shards.
	MultiScans Gate = 7
	// NestedZones makes placement spread voters at each level of the nodes' zone labels.
	NestedZones Gate = 7
	// EncryptedBackups lets the cluster encrypt the files of a repository.
	EncryptedBackups Gate = 7
	// StoredReceiptStates stores the state of each receipt, instead of deriving it at each read.
	StoredReceiptStates Gate = 7
	// UndoJobs makes an undo a durable job of the directory's leader.
	UndoJobs Gate = 7
	// RepositoryRelays lets a node repeat a failed call to a repository through a peer.
	RepositoryRelays Gate = 7
	// UndoHolds lets the owner of an undo's hold read the timestamps that were within the history at its creation.
	UndoHolds Gate = 7
)
