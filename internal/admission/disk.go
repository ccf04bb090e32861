package admission

import "slices"

// diskLedger counts the admitted bytes that the replicas' disk windows may not reflect.
// A replica measures its disk after its index position, so its window reflects all
// bytes that were admitted up to its indexed weight.
type diskLedger struct {
	admittedBytes, reportedBytes uint64
	// marks has at most one element for each update since the indexed weight.
	marks []diskMark
}

// diskMark holds the cumulative admitted weight and bytes at one moment.
type diskMark struct{ weight, bytes uint64 }

func (l *diskLedger) getUnreportedBytes() uint64 { return l.admittedBytes - l.reportedBytes }

func (l *diskLedger) update(admittedWeight, indexedWeight uint64) {
	if indexedWeight >= admittedWeight {
		// This also discards the marks of proposals that were dropped.
		l.reportedBytes, l.marks = l.admittedBytes, l.marks[:0]
		return
	}
	if len(l.marks) == 0 || l.marks[len(l.marks)-1].bytes < l.admittedBytes {
		l.marks = append(l.marks, diskMark{admittedWeight, l.admittedBytes})
	}
	count := 0
	for ; count < len(l.marks) && l.marks[count].weight <= indexedWeight; count++ {
		l.reportedBytes = l.marks[count].bytes
	}
	l.marks = slices.Delete(l.marks, 0, count)
}
