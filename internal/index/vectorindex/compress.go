package vectorindex

// CompressCodes replaces the int8 codes with 4-bit ones, unless searches for queries would then read too many records.
// It reports whether the index has 4-bit codes. It must not overlap any other use of the index.
//
// It saves 372 bytes a record at 768 dimensions. No node calls it yet, because it cannot run beside searches, and
// release 0.5.0 cannot read the checkpoints that follow it. See journal/anchored-codes.md.
func (x *Index) CompressCodes(queries [][]float32) (isCompressed bool, err error) {
	if x.anchorCount > 0 {
		return true, nil
	}
	if isCompressed, err = x.graph.CompressCodes(queries); !isCompressed {
		return false, err
	}
	x.anchorCount = x.graph.GetCodes().GetAnchorCount()
	// The cells' codes are computed from those of the slots, so fillCells must compute them again.
	return true, x.dropCells()
}
