package catalog

import (
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
)

func convertNodeIDs[To, From ~uint32](ids []From) (converted []To) {
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}

// GetLayout decodes the stored layout. It is empty before the first plan.
func (catalog *Catalog) GetLayout() (layout placement.Layout) {
	stored := catalog.Get(GetLayoutKey()).GetLayout()
	for _, cell := range stored.GetCells() {
		layout.Cells = append(layout.Cells, convertNodeIDs[identity.NodeID](cell.NodeIds))
	}
	for _, link := range stored.GetLinks() {
		layout.Links = append(layout.Links, placement.Link{
			First: int(link.First), Second: int(link.Second), Guests: convertNodeIDs[identity.NodeID](link.GuestNodeIds),
		})
	}
	return layout
}

// MakeLayoutRecord returns the record that stores layout.
func MakeLayoutRecord(layout placement.Layout) *directorypb.Record {
	stored := &directorypb.Layout{}
	for _, cell := range layout.Cells {
		stored.Cells = append(stored.Cells, &directorypb.Cell{NodeIds: convertNodeIDs[uint32](cell)})
	}
	for _, link := range layout.Links {
		stored.Links = append(stored.Links, &directorypb.CellLink{
			First: uint32(link.First), Second: uint32(link.Second), GuestNodeIds: convertNodeIDs[uint32](link.Guests),
		})
	}
	return &directorypb.Record{Layout: stored}
}
