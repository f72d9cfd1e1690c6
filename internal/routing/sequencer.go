package routing

// Sequencer issues the request sequences of one client ID, and tracks the lowest unanswered one.
// The zero value starts at sequence 1.
type Sequencer struct {
	// answeredCount is the length of the prefix of sequences that are all answered.
	answeredCount uint64
	// isAnswered has one element for each later issued sequence.
	isAnswered []bool
}

// Issue returns a new sequence, and the lowest one that is still unanswered.
func (sequencer *Sequencer) Issue() (sequence, lowestUnanswered uint64) {
	sequencer.isAnswered = append(sequencer.isAnswered, false)
	return sequencer.answeredCount + uint64(len(sequencer.isAnswered)), sequencer.answeredCount + 1
}

// Release records that an issued sequence will not be sent again. Call it once per sequence.
func (sequencer *Sequencer) Release(sequence uint64) {
	sequencer.isAnswered[sequence-sequencer.answeredCount-1] = true
	for len(sequencer.isAnswered) > 0 && sequencer.isAnswered[0] {
		sequencer.isAnswered = sequencer.isAnswered[1:]
		sequencer.answeredCount++
	}
}
