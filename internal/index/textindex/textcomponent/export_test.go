package textcomponent

import (
	"context"

	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/textindex"
)

func (c *Component) GetEnvironment() component.Environment { return c.environment }

func (c *Component) GetDirectory(parent itemlog.Directory) textindex.Directory {
	return c.getDirectory(parent)
}

// IsLedByFilter runs request, and reports which plan it chose.
func (c *Component) IsLedByFilter(ctx context.Context, request SearchRequest) (bool, error) {
	s := &search{Component: c, request: &request}
	err := s.collectHits(ctx)
	return s.filterPlan != nil, err
}
