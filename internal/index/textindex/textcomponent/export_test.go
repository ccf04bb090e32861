package textcomponent

import (
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/textindex"
)

type Read = read

func (c *Component) GetEnvironment() component.Environment { return c.environment }

func (c *Component) GetDirectory(parent itemlog.Directory) textindex.Directory {
	return c.getDirectory(parent)
}

var RunRead = (*Component).runRead

func (r *read) IsLedByFilter() bool { return r.filterPlan != nil }
