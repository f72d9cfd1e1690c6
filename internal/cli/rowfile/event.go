package rowfile

import (
	"encoding/hex"
	"strconv"

	"github.com/wilvane/tidemark/client"
)

// AppendEvent appends the line of one event of a feed. An absent bound means none. With isHex, all data is hexadecimal.
func AppendEvent(buffer []byte, event *client.Event, isHex bool) []byte {
	appendBytes := func(prefix string, data []byte, isPresent bool) {
		if isPresent && isHex {
			buffer = append(hex.AppendEncode(append(append(buffer, prefix...), `_hex":"`...), data), '"')
		} else if isPresent {
			buffer = appendData(buffer, prefix, data)
		}
	}
	appendNumber := func(prefix string, number uint64) {
		if number != 0 {
			buffer = append(strconv.AppendUint(append(buffer, prefix...), number, 10), '"')
		}
	}
	buffer = append(append(append(buffer, `{"op":"`...), event.Operation...), '"')
	appendBytes(`,"key`, event.Key, len(event.Key) > 0)
	appendBytes(`,"value`, event.Value, event.Operation == client.OperationPut)
	appendBytes(`,"start`, event.Span.Start, len(event.Span.Start) > 0)
	appendBytes(`,"end`, event.Span.End, len(event.Span.End) > 0)
	appendNumber(`,"cutoff":"`, uint64(event.Cutoff))
	appendNumber(`,"timestamp":"`, uint64(event.Timestamp))
	appendNumber(`,"origin":"`, uint64(event.Origin))
	appendNumber(`,"cluster_id":"`, event.ClusterID)
	if event.PurgeID != "" {
		buffer = appendData(buffer, `,"purge_id`, []byte(event.PurgeID))
	}
	return append(buffer, "}\n"...)
}
