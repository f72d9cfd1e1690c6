package receipt

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Up to format version 6, receipt rows and the rows of names had no hash in their keys. They keep those keys, because they
// expire by their timestamps, and a lookup falls back to them. A row under the present key replaces its legacy row.

const (
	legacyPartition = rowPrefix + "receipt/"
	// legacyClaimVersion is the version of a claim that has only its legacy row. It is no valid timestamp.
	legacyClaimVersion = 1
)

func makeLegacyPartKey(partID string) []byte { return []byte(legacyPartition + partID) }

func (kind NameRowKind) makeLegacyKey(name string) []byte {
	return []byte(rowPrefix + string(kind) + "/" + name)
}

// checkLegacyNames sets lacksLegacyNames once the last legacy row of a name has expired. Until then, each
// lookup of a free name reads one more key.
func (service *Service) checkLegacyNames() {
	if !service.hasReadLegacyName {
		return
	}
	service.hasReadLegacyName = false
	continueIfEmpty := func(kind NameRowKind, next func()) {
		service.findLastRow(pb.NewSpan(keyspan.FromPrefix(kind.makeLegacyKey(""))), func(row *pb.Row, failure *pb.Error) {
			if row == nil && failure == nil {
				next()
			}
		})
	}
	continueIfEmpty(NameRow, func() { continueIfEmpty(ClaimRow, func() { service.lacksLegacyNames = true }) })
}
