package catalog

import (
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// Copy is a node's Catalog. It takes pages from the service and from other copies, in any order.
//
// A page omits superseded records, so a copy in the middle of the feed matches no moment of the directory. But each write ends
// with the cluster record, and a copy accepts that only if none of its pages has omitted a record for a later one:
//
//	source A, at 9:  k@8 cluster@9    A omits k@3, so its horizon is 9
//	source B, at 5:  k@3 cluster@5    after a page of A through 4, the copy skips cluster@5
//
// So a copy with the cluster record of one write has every record of that write and the earlier ones, or a later version.
type Copy struct {
	*Catalog
	// sequence is the last record that a page has covered. Founding records have sequence zero.
	sequence uint64
	// horizon is the highest of the pages.
	horizon uint64
}

// NewCopy returns the copy of node that is stored in file, which may be nil.
func NewCopy(node identity.NodeID, file *directorypb.CacheFile) *Copy {
	loaded := &Copy{Catalog: NewForNode(node), sequence: file.GetSequence(), horizon: file.GetHorizon()}
	for _, record := range file.GetRecords() {
		loaded.Put(record)
	}
	return loaded
}

// GetSequence returns the sequence after which the next page of records starts.
func (own *Copy) GetSequence() uint64 { return own.sequence }

// GetSettingSequence returns the sequence after which the next page of settings starts.
func (own *Copy) GetSettingSequence() uint64 { return own.settings.GetLastSequence() }

// GetHorizon returns a sequence at or above every record for which a page has omitted an earlier one.
func (own *Copy) GetHorizon() uint64 { return own.horizon }

// GetCompleteSequence returns a sequence through which the copy has every change.
func (own *Copy) GetCompleteSequence() uint64 { return own.Get(GetClusterKey()).GetSequence() }

// FillPage adds the settings and then the records that request lacks to page, until they cost maxCost. It returns their cost.
func (own *Copy) FillPage(page *directorypb.Feed, request *directorypb.PageRequest, maxCost int) int {
	settings := own.MakeSettingPage(request.SettingSequence, maxCost)
	if page.Settings = settings.Records; settings.HasMore {
		page.Horizon = max(own.horizon, own.GetSettingSequence())
		return settings.Cost
	}
	records := own.MakeRecordPage(request.RecordSequence, maxCost-settings.Cost)
	page.Records, page.Horizon = records.Records, max(own.horizon, own.sequence)
	return settings.Cost + records.Cost
}

// ReadPage advances the copy past page, and calls put with each record that it accepts. put must call Put.
func (own *Copy) ReadPage(page *directorypb.Feed, put func(*directorypb.Record)) error {
	if len(page.Settings)+len(page.Records) > 0 {
		own.horizon = max(own.horizon, page.Horizon)
	}
	for index, encoded := range slices.Concat(page.Settings, page.Records) {
		record := &directorypb.Record{}
		if err := record.UnmarshalVT(encoded); err != nil {
			return fmt.Errorf("decode the record after sequence %d: %w", own.sequence, err)
		}
		if index >= len(page.Settings) {
			if record.Sequence <= own.sequence {
				continue
			}
			own.sequence = record.Sequence
		}
		isOutdated := record.Setting != nil && record.Sequence <= own.GetSettingSequence() || record.Cluster != nil && record.Sequence < own.horizon
		if !isOutdated {
			put(record)
		}
	}
	return nil
}
