package fieldindex

const idChangesPerNode = 256

// idChange says that a keyword has a new ID, or was freed if that is noKeyword.
type idChange struct{ from, to uint32 }

// idLog is a node in a list of a dictionary's changes. The dictionary holds only the last node, so the
// others live as long as an idLogCursor that has not passed them.
type idLog struct {
	changes []idChange
	next    *idLog
}

func (d *dictionary) logIDChange(from, to uint32) {
	if len(d.idChanges.changes) == idChangesPerNode {
		d.idChanges.next = &idLog{changes: make([]idChange, 0, idChangesPerNode)}
		d.idChanges = d.idChanges.next
	}
	d.idChanges.changes = append(d.idChanges.changes, idChange{from, to})
}

// idLogCursor lets a reader keep keyword IDs while the table changes.
type idLogCursor struct {
	node   *idLog
	offset int
}

func (d *dictionary) newIDLogCursor() idLogCursor {
	return idLogCursor{node: d.idChanges, offset: len(d.idChanges.changes)}
}

// visitChanges calls visit, in order, for the changes since the last call.
func (c *idLogCursor) visitChanges(visit func(idChange)) {
	for {
		for ; c.offset < len(c.node.changes); c.offset++ {
			visit(c.node.changes[c.offset])
		}
		if c.node.next == nil {
			return
		}
		c.node, c.offset = c.node.next, 0
	}
}
