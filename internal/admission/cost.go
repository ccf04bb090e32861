package admission

// Cost is what a command takes of each resource that admission limits. Costs add up, so the same type describes one
// operation, a command, and all commands that are pending or not yet indexed.
type Cost struct {
	// Weight is 0 for a command that changes no record, which is always admitted. Apply adds it to the shard's
	// replicated state, so it also gives the position of each replica's index, and its formula cannot change.
	Weight uint64
	// Work is what the index must do, given the stored records.
	Work Work
	// MemoryBytes is the index memory that the values take if all are new. It matters only if Weight exceeds
	// Policy.KeywordWindow.
	MemoryBytes uint64
	// DiskBytes is the command's size in the log, and that of the stored values that it writes again.
	DiskBytes uint64
}

// Add returns the sum of c and other.
func (c Cost) Add(other Cost) Cost {
	for kind, amount := range other.Work {
		c.Work[kind] += amount
	}
	c.Weight += other.Weight
	c.MemoryBytes += other.MemoryBytes
	c.DiskBytes += other.DiskBytes
	return c
}

// Subtract returns c without other, which must be a part of it.
func (c Cost) Subtract(other Cost) Cost {
	for kind, amount := range other.Work {
		c.Work[kind] -= amount
	}
	c.Weight -= other.Weight
	c.MemoryBytes -= other.MemoryBytes
	c.DiskBytes -= other.DiskBytes
	return c
}
