package shard

import (
	"fmt"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/rowblock"
)

// VisitBasePage is lsm.View.VisitBasePage. A refusal is returned as a *pb.Error.
func (machine *Machine) VisitBasePage(query lsm.HistoryQuery, visit func(*rowblock.Record)) (covered keyspan.Span, err error) {
	view, failure := machine.acquireHistoryView(query)
	if failure != nil {
		return covered, failure
	}
	defer view.Release()
	covered, err = view.VisitBasePage(query, visit)
	if err != nil {
		return covered, fmt.Errorf("read a base at timestamp %d: %w", query.ReadTimestamp, err)
	}
	return covered, nil
}

// GetRequestTimestampBound exceeds the timestamp of every request ID that the shard has accepted. A client's clock may be ahead.
func (machine *Machine) GetRequestTimestampBound() hlc.Timestamp {
	table := &machine.results
	table.mutex.Lock()
	defer table.mutex.Unlock()
	highest := table.threshold
	for _, client := range table.clients.listClients {
		highest = max(highest, client.highestRequestTimestamp)
	}
	for slot := range table.sealed.listSlots {
		highest = max(highest, slot.highestRequestTimestamp)
	}
	for _, expired := range table.expired {
		highest = max(highest, expired.timestamp)
	}
	return highest + 1
}
