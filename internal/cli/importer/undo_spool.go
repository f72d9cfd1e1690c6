package importer

import (
	"bufio"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"

	"github.com/wilvane/tidemark/client"
)

// rowSpool keeps the rows of purges in a temporary file. The file has no name, and its keys are only in memory,
// so no purged row outlasts the process.
type rowSpool struct {
	file *os.File
	// sections are by purge ID.
	sections map[string]spoolSection
}

type spoolSection struct {
	reader *io.SectionReader
	block  cipher.Block
}

// newKeyStream starts at the counter zero, because each section has its own key.
func (section spoolSection) newKeyStream() cipher.Stream {
	return cipher.NewCTR(section.block, make([]byte, aes.BlockSize))
}

// newSpoolError names the remedies for a failure of the file.
func newSpoolError(err error) error {
	return fmt.Errorf("copy the rows to a temporary file: %w; set TMPDIR to a directory with space for them, or undo as an administrator", err)
}

// createSpool returns an empty spool. The caller must close its file.
func createSpool() (*rowSpool, error) {
	file, err := os.CreateTemp("", "tidemark-undo-")
	if err != nil {
		return nil, newSpoolError(err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, newSpoolError(errors.Join(err, file.Close()))
	}
	return &rowSpool{file: file, sections: map[string]spoolSection{}}, nil
}

// saveRows appends the rows of step.
func (spool *rowSpool) saveRows(ctx context.Context, step *undoStep) error {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It never fails.
	block, cipherError := aes.NewCipher(key)
	start, seekError := spool.file.Seek(0, io.SeekCurrent)
	if err := errors.Join(cipherError, seekError); err != nil {
		return newSpoolError(err)
	}
	section := spoolSection{block: block}
	writer := bufio.NewWriter(cipher.StreamWriter{S: section.newKeyStream(), W: spool.file})
	encoder := gob.NewEncoder(writer) // It serializes concurrent calls.
	err := step.scanInParallel(ctx, false, func(_ context.Context, rows iter.Seq2[client.Row, error]) error {
		for row, err := range rows {
			if err != nil {
				return err
			} else if err := encoder.Encode(row); err != nil {
				return newSpoolError(err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	flushError := writer.Flush()
	end, seekError := spool.file.Seek(0, io.SeekCurrent)
	if err := errors.Join(flushError, seekError); err != nil {
		return newSpoolError(err)
	}
	section.reader = io.NewSectionReader(spool.file, start, end-start)
	spool.sections[step.purge.Id] = section
	return nil
}

// readRows yields, once, the rows that saveRows has stored for purgeID. An error is yielded last.
func (spool *rowSpool) readRows(purgeID string) iter.Seq2[client.Row, error] {
	section := spool.sections[purgeID]
	return func(yield func(client.Row, error) bool) {
		decoder := gob.NewDecoder(cipher.StreamReader{S: section.newKeyStream(), R: section.reader})
		for {
			var row client.Row
			err := decoder.Decode(&row)
			if errors.Is(err, io.EOF) || !yield(row, err) || err != nil {
				return
			}
		}
	}
}
