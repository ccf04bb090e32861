package rowtable

// planSampledCollection returns the cheaper of best and a test of only the sample's rows.
func (r *Reader) planSampledCollection(best CollectionPlan) CollectionPlan {
	if cost := r.rowLimit >> r.sample; r.sample > 0 && cost < best.Cost {
		return CollectionPlan{ProbesSample: true, Cost: cost}
	}
	return best
}

// probeSample passes on the matches among the sample's rows. It does not follow a compaction's moves, which changes
// an estimate by less than its error.
func (r *Reader) probeSample(consume RowConsumer) (err error) {
	r.profile.AddPlan("sample")
	sliceRowCount := r.LimitSliceRows(r.maxMatchesPerSlice)
	for next := 0; next<<r.sample < r.rowLimit && err == nil; {
		err = r.RunSlice(func() {
			rows := (*r.Rows)[:0]
			for ; len(rows) < sliceRowCount && next<<r.sample < r.rowLimit; next++ {
				rows = append(rows, r.sample.GetRow(uint32(next)))
			}
			*r.Rows = rows
			r.profile.AddWork("rows_tested", len(rows))
			consume(r.filterLiveRows(rows))
		})
	}
	return err
}
