package repository

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// maxHighestTimestampLead exceeds the time by which the survey of an available cluster leads ledger_timestamp.
const maxHighestTimestampLead = time.Minute

// repairHighestTimestamp recomputes a Summary.highest_timestamp that may be that of a legal hold, which release 0.9.0 did not limit.
// The result is at or above every commit that the ledger has. A writer that stores append tokens has repaired its ledger.
func (ledger *Ledger) repairHighestTimestamp() {
	state := ledger.State
	isPlausible := func(lowerBound uint64) bool {
		return state.Summary.HighestTimestamp <= uint64(hlc.Timestamp(lowerBound).Add(maxHighestTimestampLead))
	}
	if state.Summary.AppendToken != 0 || isPlausible(state.Summary.LedgerTimestamp) {
		return
	}
	highest := max(ledger.getHighestFileTimestamp(), state.Summary.LedgerTimestamp, state.Summary.ExpiredThrough)
	for _, file := range state.ReceiptFiles {
		highest = max(highest, file.HighestCommitTimestamp)
	}
	for _, next := range state.Receipts {
		highest = max(highest, next.Receipt.CommitTimestamp)
	}
	for _, policy := range ledger.ListRules(keyspan.Span{}).Policies {
		highest = max(highest, policy.Timestamp)
	}
	if !isPlausible(highest) {
		state.Summary = proto.CloneOf(state.Summary)
		state.Summary.HighestTimestamp = highest
	}
}
