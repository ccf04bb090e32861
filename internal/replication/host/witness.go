package host

import "github.com/lagbound/lagbound/internal/base/lineage"

// GetWitness returns the Raft log as the witness of the data directory's other parts.
func (h *Host) GetWitness() lineage.Witness { return h.log }
