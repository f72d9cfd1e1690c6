package replica

// Stats counts events since the process started.
type Stats struct {
	// BacklogPauses counts the waits of the reads for lagging followers.
	BacklogPauses uint64
	// Hedges counts the times that a late peer made the leaders ask other followers.
	Hedges uint64
	// FetchRounds counts the times that a read has waited for the disk without a thread.
	FetchRounds uint64
	// SessionReads is the part of Reads that needed no leader.
	SessionReads uint64

	ProposedEntries, ProposedCommands, AppliedEntries, Reads, RefusedRequests uint64
	Campaigns, ElectionsWon, RecoveryElections, LeaderTransfers               uint64
	Rejoins, WitnessVerifications, TermRequests, Checkpoints                  uint64
	MembershipChanges, Splits, PeerCommits, EarlyConfigurations               uint64
	// OutdatedCopies counts the probes that showed a replica with a matching witness to be an old copy.
	OutdatedCopies uint64
}

// GetStats returns the counters of all replicas.
func (host *Host) GetStats() Stats { return host.stats }
