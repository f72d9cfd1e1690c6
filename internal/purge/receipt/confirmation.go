package receipt

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

// erasureConfirmation writes the confirmed row of each purge that is erased while a hold keeps the complete marks below it.
// A mark with the lagging spans would say the same, but would keep their bounds, which may be purged, for the retention.
type erasureConfirmation struct {
	service   *Service
	isRunning bool
	// finished has the watermarks of the last pass that this node completed, and restoreTimestamp that of the cluster at the time.
	finished         watermark.Map
	restoreTimestamp hlc.Timestamp
}

// isErasureHeld reports whether a hold may keep the lowest of marks below their base.
func (service *Service) isErasureHeld(marks watermark.Map) bool {
	return len(marks.Lagging) > 0 && len(service.options.Holds.ListHolds()) > 0
}

// startPass calls done after the pass, or at once if it starts none. A failure is left to the next pass.
func (confirmation *erasureConfirmation) startPass(done func()) {
	service := confirmation.service
	if restoreTimestamp := service.backups.GetRestoreTimestamp(); restoreTimestamp != confirmation.restoreTimestamp {
		confirmation.finished, confirmation.restoreTimestamp = watermark.Map{}, restoreTimestamp
	}
	marks := service.options.Directory.GetWatermarks()
	after := max(marks.GetLowest(), confirmation.finished.GetLowestBelow(marks))
	if confirmation.isRunning || service.isRestoring() || after >= marks.Base || !service.isErasureHeld(marks) {
		done()
		return
	}
	confirmation.isRunning = true
	service.storeStatesBetween(confirmedPrefix, after, marks.Base, matchCovered(marks), func(failure *pb.Error) {
		if confirmation.isRunning = false; failure == nil {
			confirmation.finished = marks
		}
		done()
	})
}

// isRestoring reports whether the watermarks may still describe an empty cluster.
func (service *Service) isRestoring() bool {
	backups := service.backups.GetBackupState()
	return backups != nil && backups.URL == ""
}
