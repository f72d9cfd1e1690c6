package shard

import (
	"bytes"
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
)

// maxPageLookupCount bounds the time for which one page of a multi-get delays other reads.
const maxPageLookupCount = 256

// GetKeyHull returns the smallest span that contains one or more sorted keys.
func GetKeyHull(keys [][]byte) keyspan.Span {
	return keyspan.Span{Start: keys[0], End: keyspan.GetSuccessor(keys[len(keys)-1])}
}

// TryMultiGet reads one page of keys, which are sorted and distinct. Its RemainingSpan is the hull
// of the unread keys. It reports failures as TryGet does.
func (machine *Machine) TryMultiGet(keys [][]byte, readTimestamp hlc.Timestamp, mode lsm.ReadMode) (*pb.Response, error) {
	view, failure := machine.acquireView(GetKeyHull(keys), readTimestamp)
	if failure != nil {
		return &pb.Response{Error: failure}, nil
	}
	defer view.Release()
	restricted, err := view.WithReadMode(mode)
	if err != nil {
		return nil, err
	}
	builder, page := acquirePageBuilder(len(keys), readTimestamp), &pb.ScanPage{ReadTimestamp: uint64(readTimestamp)}
	defer pageBuilders.Put(builder)
	for index, key := range keys {
		if index == maxPageLookupCount || builder.isFull() {
			page.RemainingSpan = pb.NewSpan(GetKeyHull(keys[index:]))
			break
		}
		if value, timestamp, isFound, err := restricted.Get(key, readTimestamp); err != nil {
			return nil, fmt.Errorf("multi-get at timestamp %d: %w", readTimestamp, err)
		} else if isFound {
			builder.addRow(key, value, timestamp)
		}
	}
	page.EncodedRows, page.RowCount = bytes.Clone(builder.encodedRows), uint32(len(builder.rowStarts))
	return &pb.Response{Scan: page}, nil
}
