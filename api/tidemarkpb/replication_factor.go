package tidemarkpb

// DefaultReplicationFactor is also the highest number of voters of a shard.
const DefaultReplicationFactor = 5

// ValidateReplicationFactor returns an error that names parameter, unless a new cluster can have replicationFactor.
func ValidateReplicationFactor(parameter string, replicationFactor int) error {
	if replicationFactor != 1 && replicationFactor != 3 && replicationFactor != DefaultReplicationFactor {
		return NewError(ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s is %d, expected 1, 3 or 5", parameter, replicationFactor)
	}
	return nil
}

// CountVoters returns the number of voters; in a joint configuration, that of the smaller half.
func (descriptor *ShardDescriptor) CountVoters() int {
	var commonCount, incomingCount, outgoingCount int
	for _, replica := range descriptor.GetReplicas() {
		switch replica.Role {
		case ReplicaRole_REPLICA_ROLE_VOTER:
			commonCount++
		case ReplicaRole_REPLICA_ROLE_INCOMING:
			incomingCount++
		case ReplicaRole_REPLICA_ROLE_OUTGOING:
			outgoingCount++
		}
	}
	return commonCount + min(incomingCount, outgoingCount)
}
