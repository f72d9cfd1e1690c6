package shardpb

// GetLastPrepareTimestamp returns the timestamp of the last command that prepared the part.
func (prepared *PreparedWrite) GetLastPrepareTimestamp() uint64 {
	return max(prepared.GetTimestamp(), prepared.GetRepeatedTimestamp())
}
