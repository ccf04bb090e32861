package fieldindex

// Sample selects one row of every 2^Sample consecutive ones, by a hash of their position. Each row is equally likely,
// whatever the order in which records were written, and a repeated read has the same rows. 0 selects all rows.
type Sample uint8

// GetRow returns the selected row of the rows from stratum<<s on.
func (s Sample) GetRow(stratum uint32) uint32 {
	hash := (uint64(stratum) + 1) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0xd6e8feb86659fd93
	return stratum<<s | uint32(hash>>32)&(1<<s-1)
}

// filterRows compacts rows to the selected ones. It reads no column.
func (s Sample) filterRows(rows []uint32) []uint32 {
	if s == 0 {
		return rows
	}
	count := 0
	for _, row := range rows {
		rows[count] = row
		count += convertToInt(s.GetRow(row>>s) == row)
	}
	return rows[:count]
}

// SetSample makes each match also belong to sample. It must precede Estimate.
func (m *Matcher) SetSample(sample Sample) { m.sample = sample }
