package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	// archiveRowCount is the number of each tenant's rows that are written at the start, and rarely change.
	archiveRowCount = 250
	// zstdAge is the time that a table's versions must span before its text is compressed with Zstandard.
	zstdAge = 30 * time.Minute
	// zstdErasureEvent counts the values that were in a Zstandard frame just before their deletion.
	zstdErasureEvent = "erased values that were in a Zstandard frame"
)

var (
	words = strings.Fields("the of and to in that is was for it with as on be at by this had not are but from or have an they which one you were " +
		"her all she there would their we him been has when who will more no if out so said what up its about into than them can only other new some " +
		"could time these two may then do first any my now such like our over me even most made after also did many before must through back years")
	zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}
)

func fillWithText(value []byte, random *rand.Rand) {
	for len(value) > 0 {
		value = value[copy(value, words[random.IntN(len(words))]):]
		value = value[copy(value, " "):]
	}
}

// decodeZstdFrames returns the content of every Zstandard frame in file, whether or not its table still refers to it.
// Entropy coding hides a value from a search of the file's own bytes.
func decodeZstdFrames(file []byte) (content []byte) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(16<<20))
	requireNoError(err)
	defer decoder.Close()
	for index := bytes.Index(file, zstdMagic); index >= 0; index = bytes.Index(file, zstdMagic) {
		decoded, _ := decoder.DecodeAll(file[index:], nil) // It fails at the bytes after the frame, and returns the frame's content.
		content, file = append(content, decoded...), file[index+len(zstdMagic):]
	}
	return content
}

func makeArchiveKey(tenant, index int) string { return fmt.Sprintf("t%02d/a%03d", tenant, index) }

func (run *auditRun) writeArchive() {
	for tenant := range tenantCount {
		write := &writeRecord{}
		for index := range archiveRowCount {
			write.puts = append(write.puts, makeArchiveKey(tenant, index))
		}
		run.runToEnd(write)
	}
}

// readArchive scans old rows on every replica. It sometimes edits or purges a few first, so that old tables are revised.
func (run *auditRun) readArchive() {
	tenant, index := rand.IntN(tenantCount), rand.IntN(archiveRowCount)
	switch rand.IntN(20) {
	case 0:
		run.runToEnd(&writeRecord{puts: []string{makeArchiveKey(tenant, index)}})
	case 1:
		run.runToEnd(&writeRecord{rangeDeletes: []span{{makeArchiveKey(tenant, index), makeArchiveKey(tenant, index+3)}}, hasDefaultCutoff: true})
	}
	read := readRecord{span: span{makeArchiveKey(tenant, index), makeArchiveKey(tenant, index+30)}, isReverse: rand.IntN(2) == 0}
	if latest, err := run.runRead(read, 100); err == nil {
		read.requestedTimestamp = latest.pageTimestamps[0]
		run.readEveryReplica(read, 100)
	}
}
