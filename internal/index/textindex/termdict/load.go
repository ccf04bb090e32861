package termdict

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// LoadTerms is AcquireTerms for terms that were saved with their IDs. All calls precede FinishLoad, which precedes any
// other change.
func (d *Dictionary) LoadTerms(getTerm func(index int) []byte, ids []uint32) error {
	_, err := d.runLocked(len(ids), func(i int) error {
		id := ids[i]
		if int(id) < d.ids.GetLimit() && d.terms.Items[id].referenceCount > 0 {
			d.terms.Items[id].referenceCount++
			return nil
		}
		term := getTerm(i)
		at, isPresent := d.findPosition(term)
		if isPresent {
			return fmt.Errorf("%w: term %q has the IDs %d and %d", safefile.ErrMixedFiles, term, d.getID(at), id)
		}
		if err := d.insertTerm(at, term, id); err != nil {
			return err
		}
		d.ids.Extend(max(0, int(id)+1-d.ids.GetLimit()))
		return nil
	})
	return err
}

// FinishLoad frees the IDs that no loaded term has.
func (d *Dictionary) FinishLoad() {
	for id := range uint32(d.ids.GetLimit()) {
		if d.terms.Items[id].referenceCount == 0 {
			d.ids.Release(id)
		}
	}
}
