package scenario

import (
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/simulation/disk"
)

const resumeInterval = time.Second

// stampScope is what must stay the same for a local stamp to confirm a start.
type stampScope struct {
	disk      *disk.Disk
	bootCount int
	nodeID    string
}

func (m *machine) getStampScope() stampScope { return stampScope{m.disk, m.bootCount, m.nodeID} }

// requireProgressWithout is RequireProgress for running while absent stay down. Meanwhile
// an operator resumes the nodes that reboot, so no disk of running may be out of date.
func (c *cluster) requireProgressWithout(absent, running []*machine) {
	request := &lagboundv1.ResumeRequest{}
	for _, m := range absent {
		request.Without = append(request.Without, m.name)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		for concurrent.Sleep(ctx, resumeInterval) {
			ctx, cancel := context.WithTimeout(ctx, driver.RequestTimeout)
			if response, _ := chooseOne(running...).operator.Resume(ctx, request); len(response.GetResumedNodes()) > 0 {
				c.logEvent("OPERATION resume %v without %v", response.GetResumedNodes(), absent)
			}
			cancel()
		}
	}()
	c.RequireProgress(running)
}
