package backup

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

// readOutage keeps a read of an unavailable shard from delaying each round of the ledger's writer by its timeout.
type readOutage struct {
	// err is that of the last read, if it has found a shard unavailable.
	err        error
	isRetrying bool
}

// runRead calls read, unless the last attempt has found a shard unavailable. It then returns that error at once, and
// repeats read in a separate task, whose results the caller must not use.
func (outage *readOutage) runRead(caller *task, read func(*task) error) error {
	attempt := func(reader *task) error {
		err := read(reader)
		if outage.err = nil; hasCode(err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) {
			outage.err = err
		}
		return err
	}
	err := outage.err
	if err == nil {
		err = attempt(caller)
	}
	if outage.err != nil && !outage.isRetrying {
		outage.isRetrying = true
		caller.startTask(func(retrying *task) {
			_ = attempt(retrying)
			outage.isRetrying = false
		})
	}
	return err
}
