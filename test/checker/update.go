package checker

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// Update is a job that sets the category of some ids. The history has it as one patch for each id, whose outcome is
// unknown. So it may change each record at most once, and has to before it is done, unless the record was absent.
type Update struct {
	Call
	ID      string
	IsDone  bool
	patches []*Write
}

// CreateUpdate requests an update of the records called ids.
func (c *Client) CreateUpdate(ctx context.Context, ids []string, category string) *Update {
	patch := Write{Kind: Patch, Content: Content{Category: category}, Parts: CategoryPart}
	request := &lagboundv1.CreateUpdateRequest{Filter: (&Filter{IDs: ids}).encode(), Fields: patch.encode().Fields}
	response, call := invoke(ctx, c, c.Service.CreateUpdate, request)
	update := &Update{Call: call, ID: response.GetUpdateId()}
	if call.Code == "" {
		call.Code = OutcomeUnknown
	}
	for _, id := range ids {
		patch.ID, patch.Attempts = id, []Attempt{{Call: call}}
		update.patches = append(update.patches, new(patch))
	}
	c.recorder.update(func(h *History) { h.Writes = append(h.Writes, update.patches...) })
	return update
}

// PollUpdate sets update.IsDone if the job is done.
func (c *Client) PollUpdate(ctx context.Context, update *Update) {
	response, call := invoke(ctx, c, c.Service.GetUpdate, &lagboundv1.GetUpdateRequest{UpdateId: update.ID})
	if !update.IsDone && response.GetState() == lagboundv1.PurgeState_PURGE_STATE_DONE {
		update.IsDone = true
		c.recorder.update(func(*History) {
			for _, patch := range update.patches {
				patch.JobDoneAt = call.End
			}
		})
	}
}
