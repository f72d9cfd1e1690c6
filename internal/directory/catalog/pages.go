package catalog

import (
	"fmt"
	"iter"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

// The cost of a page measures the work of its sender and of its recipient.
const (
	// HintCost is the cost of one leader hint.
	HintCost           = 1
	recordBytesPerCost = 32
)

// EncodeRecord returns the serialized record.
func EncodeRecord(record *directorypb.Record) []byte {
	encoded, err := record.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode directory record %d: %v", record.Sequence, err))
	}
	return encoded
}

// Page is a part of a list of records.
type Page struct {
	Records [][]byte
	Cost    int
	HasMore bool
}

// makePage takes records until they cost maxCost.
func makePage(records iter.Seq[*directorypb.Record], maxCost int) (page Page) {
	for record := range records {
		if record.Fences != nil {
			continue
		}
		if page.HasMore = page.Cost >= maxCost; page.HasMore {
			break
		}
		encoded := EncodeRecord(record)
		page.Records, page.Cost = append(page.Records, encoded), page.Cost+1+len(encoded)/recordBytesPerCost
	}
	return page
}

// MakeSettingPage returns the first settings after sequence.
func (catalog *Catalog) MakeSettingPage(sequence uint64, maxCost int) Page {
	return makePage(catalog.settings.ListFrom(sequence+1), maxCost)
}

// MakeRecordPage returns the first other records after sequence, for a node that has all settings of the catalog.
func (catalog *Catalog) MakeRecordPage(sequence uint64, maxCost int) Page {
	return makePage(catalog.ListRecordsAfter(sequence), maxCost)
}

// MakeMixedPage returns the first records of any kind after sequence, for a node of release 0.13.0.
func (catalog *Catalog) MakeMixedPage(sequence uint64, maxCost int) Page {
	return makePage(mergeRecords(catalog.ListRecordsAfter(sequence), catalog.settings.ListFrom(sequence+1)), maxCost)
}
