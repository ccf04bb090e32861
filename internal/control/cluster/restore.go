package cluster

import (
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// runReservationLoop releases a reservation whose coordinator has failed before it could confirm or release it.
func (m *Manager) runReservationLoop() {
	for lastUnreserved := time.Now(); concurrent.WaitForTick(m.lifetime, m.config.PollInterval); {
		state := m.GetState()
		if state == nil || !state.Restore.Unconfirmed {
			lastUnreserved = time.Now()
		} else if time.Since(lastUnreserved) > metadata.ReservationTimeout && m.IsLeader() {
			m.updateInBackground("release the reservation of a restore", func(current *metadata.State) error {
				current.ReleaseReservation(state.Restore.BackupID)
				return nil
			})
		}
	}
}
