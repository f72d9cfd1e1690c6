package workload

import (
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/tuple"
)

// readType distinguishes the calls of operationRead.
type readType int

const (
	readNewestPage readType = iota
	readOlderPage
	readKey
)

func (generator *generator) generateRead(target *channel) {
	request, config := &generator.request, generator.config
	request.channel = target
	if generator.drawChance(config.GetShare) {
		key := generator.keepBytes(config.appendRowKey(generator.buffer, target, kindMessage, generator.drawRecentSequence(target)))
		request.readType, request.readSpan = readKey, client.NewSpan(key, keyspan.GetSuccessor(key))
		return
	}
	request.readSpan.Start = generator.keepBytes(appendKindKey(generator.buffer, target, kindMessage))
	if position := target.olderPagePosition.Load(); generator.drawChance(config.OlderPageShare) && position != 0 {
		request.readType = readOlderPage
		request.readSpan.End = generator.keepBytes(appendPositionKey(generator.buffer, target, kindMessage, position))
	} else {
		request.readSpan.End = generator.keepBytes(appendKindKey(generator.buffer, target, kindMessage+1))
	}
}

func (call *call) sendRead(request *request) {
	runner := call.stream.runner
	call.readType = request.readType
	options := client.ScanOptions{Limit: runner.config.PageRowCount, Reverse: true, BorrowsRows: true, UsesSession: request.sessionID != 0}
	if !runner.recorder.shedRead(request.tenant) {
		call.recorded = runner.recorder.beginRead(request.tenant, request.readSpan, options)
	}
	if call.recorded.read != nil {
		call.recorded.read.SessionID = request.sessionID
	}
	if ctx := runner.contexts[request.sessionID]; request.readType == readKey {
		runner.database.StartGet(ctx, request.readSpan.Start, client.ReadOptions{UsesSession: options.UsesSession}, call.onGet)
	} else {
		runner.database.StartScan(ctx, request.readSpan, options, call.onScan)
	}
}

func convertToPage(result client.GetResult) client.Page {
	page := client.Page{ReadTimestamp: result.ReadTimestamp}
	if result.Found {
		page.Rows = []client.Row{result.Row}
	}
	return page
}

func (call *call) finishGet(result client.GetResult, err error) {
	call.finishScan(convertToPage(result), err)
}

func (call *call) finishScan(page client.Page, err error) {
	runner := call.stream.runner
	if call.recorded.element != nil {
		runner.recorder.endRead(call.recorded, page, err)
	}
	if err == nil && runner.config.OlderPageShare > 0 && (call.readType == readOlderPage || call.channel.olderPagePosition.Load() == 0) {
		call.channel.olderPagePosition.Store(getResumePosition(page))
	}
	call.finishCall(len(page.Rows), err)
}

// getResumePosition returns the position in the key of the page's last row, or zero if no page follows.
func getResumePosition(page client.Page) uint64 {
	const positionIndex = 3
	if !page.HasMore || len(page.Rows) == 0 {
		return 0
	}
	elements, err := tuple.Unpack(page.Rows[len(page.Rows)-1].Key)
	if err != nil || len(elements) <= positionIndex {
		return 0
	}
	position, _ := elements[positionIndex].(int64)
	return uint64(position)
}
