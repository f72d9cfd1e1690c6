package replica

// needsMinVersion reports whether the shard must log Host.MinClusterVersion before it serves. The frozen source of a merge
// cannot, so it finishes or cancels the merge at its own version.
func (replica *Replica) needsMinVersion() bool {
	return replica.state.ClusterVersion < replica.host.MinClusterVersion && !replica.state.IsFrozen()
}

// proposeMinVersion raises a shard that needsMinVersion. Its leader logs nothing else before that, except the
// Rejoin of a recovery election, and refuses all requests. It first applies its whole log, so that the entry has every known log gap.
func (proposer *proposer) proposeMinVersion() {
	replica := proposer.replica
	host := replica.host
	switch {
	case replica.state.AppliedIndex < replica.raft.GetLastIndex():
	case !host.Clock.HasReference() || replica.raft.GetTransferTarget() != 0:
		host.Loop.Schedule(tickInterval, replica.markChanged)
	default:
		firstTimestamp := max(replica.highestLogTimestamp+1, host.Clock.GetTimestamp(), host.GetFloor()+1)
		data, lastTimestamp := replica.state.EncodeVersionEntry(host.MinClusterVersion, firstTimestamp)
		replica.highestLogTimestamp, replica.leadership.isUrgent = lastTimestamp, true
		host.Clock.Observe(lastTimestamp)
		proposer.proposeEntry(data)
	}
}
