package cli

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
)

func (export *exporter) writeLine(line *rowfile.Line) error {
	encoded, err := json.Marshal(line)
	if err == nil {
		_, err = export.output.Write(append(encoded, '\n'))
	}
	return err
}

func (export *exporter) writeHeader() error {
	return errors.Join(export.writeLine(&rowfile.Line{Header: export.header}), export.output.Flush())
}

// writeLines completes the export.
func (export *exporter) writeLines(ctx context.Context, needsHeader bool) error {
	if export.isComplete {
		return nil
	}
	if needsHeader {
		if err := export.writeHeader(); err != nil {
			return err
		}
	}
	writeRemaining := export.writeRows
	if export.printTime = time.Now(); export.hasVersions {
		writeRemaining = export.writeVersions
	}
	if !export.remaining.IsEmpty() {
		if err := writeRemaining(ctx); err != nil {
			return errors.Join(err, export.output.Flush())
		}
	}
	return errors.Join(export.writeLine(&rowfile.Line{Footer: &rowfile.Footer{RowCount: export.rowCount}}), export.output.Flush())
}

// writeRows requests each page while it encodes the one before.
func (export *exporter) writeRows(ctx context.Context) error {
	type result struct {
		page client.Page
		err  error
	}
	results := make(chan result, 1)
	requestPage := func(span client.Span) {
		options := client.ScanOptions{Timestamp: client.Timestamp(export.header.ReadTimestamp), Limit: exportPageRows}
		export.cluster.ScanPageAsync(ctx, span, options, func(page client.Page, err error) { results <- result{page, err} })
	}
	requestPage(toClientSpan(export.remaining))
	for {
		next := <-results
		if next.err != nil {
			return next.err
		}
		if next.page.HasMore {
			requestPage(next.page.Remaining)
		}
		for _, row := range next.page.Rows {
			if err := export.writeRow(&rowfile.Line{Timestamp: uint64(row.Timestamp)}, row.Key, row.Value); err != nil {
				return err
			}
		}
		if !next.page.HasMore {
			return nil
		}
		if err := export.finishPage(ctx, next.page.Remaining.Start); err != nil {
			return err
		}
	}
}

// writeRow completes line with key and value, and writes it.
func (export *exporter) writeRow(line *rowfile.Line, key, value []byte) error {
	export.rowCount++
	export.unpacedBytes += len(key) + len(value)
	_, err := export.output.Write(rowfile.AppendRow(export.output.AvailableBuffer(), key, value, line))
	return err
}

// finishPage prints the progress, and waits until --rate permits the rows that were written.
func (export *exporter) finishPage(ctx context.Context, nextKey []byte) (err error) {
	export.printProgress(nextKey)
	for export.limiter != nil && export.unpacedBytes > 0 && err == nil {
		byteCount := min(export.unpacedBytes, export.limiter.Burst())
		export.unpacedBytes -= byteCount
		err = export.limiter.WaitN(ctx, byteCount)
	}
	return err
}

func (export *exporter) printProgress(nextKey []byte) {
	if time.Since(export.printTime) >= progressInterval {
		export.printTime = time.Now()
		export.app.printProgress("Exported %s, up to %.80s.", formatCount(export.rowCount, "row"),
			export.app.formatData(bytes.TrimSuffix(nextKey, []byte{0})))
	}
}
