package rowfile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/internal/keyspan"
)

var errNotSorted = errors.New("the keys do not ascend strictly within their span")

// section is a range of whole lines of a file.
type section struct {
	offset, length int64
	// reader has read all rows of the section, whose keys ascend from firstKey to lastKey.
	reader            *Reader
	firstKey, lastKey []byte
}

// SplitSortedFile reads all of file, which is the reader's, and returns readers of up to sectionCount consecutive parts of it.
// It returns nil unless the file is complete and valid UTF-8, and its keys ascend strictly within validKeys. Only then does
// the order in which the parts are loaded affect no result and no error.
func (reader *Reader) SplitSortedFile(ctx context.Context, file *io.SectionReader, sectionCount int, validKeys keyspan.Span) []*Reader {
	if reader.lines.isUTF16 {
		return nil
	}
	sections := divideFile(file, file.Size(), sectionCount)
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range sections {
		group.Go(func() error { return part.checkRows(ctx, file, reader.isHex, validKeys) })
	}
	if group.Wait() != nil || !formsSortedFile(sections) {
		return nil
	}
	readers := make([]*Reader, len(sections))
	for index, part := range sections {
		var err error
		readers[index], err = part.openReader(file, reader.isHex)
		if err != nil {
			return nil
		}
	}
	return readers
}

// divideFile returns up to sectionCount sections of similar length.
func divideFile(file io.ReaderAt, fileBytes int64, sectionCount int) (sections []*section) {
	for offset := int64(0); offset < fileBytes; {
		end := min(offset+fileBytes/int64(sectionCount), fileBytes)
		rest, err := bufio.NewReader(io.NewSectionReader(file, end, min(fileBytes-end, maxLineBytes))).ReadBytes('\n')
		end += int64(len(rest))
		if err != nil {
			end = fileBytes
		}
		sections, offset = append(sections, &section{offset: offset, length: end - offset}), end
	}
	return sections
}

func (part *section) openReader(file io.ReaderAt, isHex bool) (*Reader, error) {
	reader, err := NewReader(io.NewSectionReader(file, part.offset, part.length), isHex)
	if err == nil {
		reader.isSection = true
	}
	return reader, err
}

func (part *section) checkRows(ctx context.Context, file io.ReaderAt, isHex bool, validKeys keyspan.Span) (err error) {
	part.reader, err = part.openReader(file, isHex)
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		row, hasRow, err := part.reader.ReadRow()
		switch {
		case !hasRow:
			return err
		case bytes.Compare(part.lastKey, row.Key) >= 0 || !validKeys.ContainsKey(row.Key):
			return errNotSorted
		case part.firstKey == nil:
			part.firstKey = row.Key
		}
		part.lastKey = row.Key
	}
	return ctx.Err()
}

// formsSortedFile reports whether the keys of sections ascend, and their header and footer, if any, enclose exactly their rows.
func formsSortedFile(sections []*section) bool {
	rowCount := sections[0].reader.RowCount
	for index, part := range sections[1:] {
		previous := sections[index]
		if previous.reader.Footer != nil || part.reader.Header != nil || bytes.Compare(previous.lastKey, part.firstKey) >= 0 {
			return false
		}
		rowCount += part.reader.RowCount
	}
	if footer := sections[len(sections)-1].reader.Footer; footer != nil {
		return footer.RowCount == rowCount
	}
	return sections[0].reader.Header == nil
}
