package recoverypb

// GetLowestKeptTimestamp returns the timestamp through which the shard has every purge that was not prepared at the end of its log, or at a gap.
func (planned *ShardPlan) GetLowestKeptTimestamp() uint64 {
	if len(planned.LogGaps) > 0 {
		return min(planned.KeptThrough, planned.LogGaps[0].StartTimestamp)
	}
	return planned.KeptThrough
}
