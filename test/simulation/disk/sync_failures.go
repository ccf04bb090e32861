package disk

import (
	"fmt"
	"syscall"
)

// VisitSyncFailures calls run with a new disk for each pair of the syncs that follow its call of failSyncs.
// That pair fails, and name identifies it.
func VisitSyncFailures(run func(d *Disk, failSyncs func(), name string)) {
	for first, second := 1, 2; ; second++ {
		d, syncCount := New(), 0
		intercept := func(operation Operation, _ string) error {
			if operation != Sync {
				return nil
			}
			syncCount++
			if syncCount == first || syncCount == second {
				return syscall.EIO
			}
			return nil
		}
		run(d, func() { d.Intercept = intercept }, fmt.Sprintf("syncs %d and %d fail", first, second))
		if syncCount < first {
			return
		}
		if syncCount < second {
			first, second = first+1, first+1
		}
	}
}

// Reboot is LosePower, and also removes Intercept.
func (d *Disk) Reboot() {
	d.LosePower()
	d.Intercept = New().Intercept
}
