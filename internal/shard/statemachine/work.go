package statemachine

import (
	"bytes"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// Within these limits of a schema, and without costly keywords in the index, weight describes the work on any record's fields,
// so no record is read.
const maxNarrowFieldCount, maxNarrowFieldsBytes = 8, 1024

// ComputeFixedCost returns the part of a command's cost that depends on no stored record.
func ComputeFixedCost(command Command) admission.Cost {
	cost := admission.Cost{Weight: command.GetWeight(), DiskBytes: uint64(command.GetSize())}
	write, _ := command.(*Write)
	if restore, isRestore := command.(*Restore); isRestore {
		write = restore.Records
	}
	if write != nil {
		cost.MemoryBytes = sumValueCosts(write.operations)
	}
	return cost
}

func sumValueCosts(operations []record.Operation) (total uint64) {
	for i := range operations {
		for _, value := range operations[i].Fields.All() {
			total += uint64(fieldindex.GetValueCost(value))
		}
	}
	return total
}

// EstimateCost returns the whole cost of command, for which it compares that with the records that source holds now.
func EstimateCost(
	command Command, schema *record.Schema, source *store.Store, hasCostlyKeywords bool,
) (admission.Cost, error) {
	e := estimator{Cost: ComputeFixedCost(command), schema: schema, maxFieldsBytes: schema.ComputeMaxFieldsBytes()}
	var err error
	if !hasCostlyKeywords && len(schema.Fields) <= maxNarrowFieldCount && e.maxFieldsBytes <= maxNarrowFieldsBytes {
		err = e.addCommand(command)
	} else {
		err = source.WithView(func(view *store.View) error {
			e.view = view
			return e.addCommand(command)
		})
	}
	e.Work[admission.ChangedEntryWork] = admission.ComputeEntryWork(e.changedCount)
	e.Work[admission.UnchangedEntryWork] = admission.ComputeEntryWork(e.unchangedCount)
	e.Work[admission.LongKeywordWork] = admission.ComputeLongKeywordWork(e.longKeywordBytes)
	return e.Cost, err
}

type estimator struct {
	admission.Cost
	schema         *record.Schema
	maxFieldsBytes int
	// view is nil for a narrow schema.
	view *store.View
	// changedCount and unchangedCount count index entries.
	changedCount, unchangedCount int
	// longKeywordBytes sums the long keywords of the changed entries.
	longKeywordBytes int
	// entryFieldBytes is that of a transaction in which the command has an entry to itself.
	entryFieldBytes int
}

// addCommand omits the operations that apply will defer, because they are admitted again.
func (e *estimator) addCommand(command Command) (err error) {
	if e.view != nil {
		e.view.Prefetch(listKeys(command), nil)
	}
	switch command := command.(type) {
	case *Write:
		for i := 0; i < len(command.operations) && err == nil && e.entryFieldBytes < maxEntryFieldBytes; i++ {
			err = e.readAndAddOperation(&command.operations[i])
		}
	case *Purge:
		for i := 0; i < len(command.Keys) && err == nil && e.entryFieldBytes < maxEntryFieldBytes; i++ {
			err = e.readAndAddOperation(&record.Operation{Kind: record.Delete, Key: command.Keys[i]})
		}
	case *Restore:
		for i := 0; command.Records != nil && i < len(command.Records.operations); i++ {
			e.addOperation(&command.Records.operations[i], nil)
		}
	}
	return err
}

func (e *estimator) readAndAddOperation(operation *record.Operation) error {
	var stored record.Record
	if e.view != nil {
		encoded, err := e.view.GetRecord(operation.Key)
		if err == nil && encoded != nil {
			stored, err = record.DecodeRecord(encoded)
		}
		if err != nil {
			return err
		}
	}
	e.addOperation(operation, stored.Fields)
	return nil
}

func (e *estimator) addOperation(operation *record.Operation, stored record.Fields) {
	if len(operation.Embedding) > 0 {
		e.Work[admission.GraphWork] += admission.ComputeGraphWork(e.schema.Dimensions)
	}
	keepsFields := operation.KeepsFields()
	if keepsFields && len(operation.Parts.GetText()) > 0 {
		e.DiskBytes += record.MaxTextBytes
	}
	if e.view == nil {
		if keepsFields {
			e.DiskBytes += uint64(e.maxFieldsBytes)
		}
		for _, value := range operation.Fields.All() {
			e.longKeywordBytes += admission.SumLongKeywordBytes(value)
		}
		return
	}
	e.entryFieldBytes += getCountedFieldBytes(stored)
	omittedCount, omittedLongBytes := 0, 0
	for _, value := range stored.All() {
		omittedCount += admission.CountEntries(value)
		omittedLongBytes += admission.SumLongKeywordBytes(value)
	}
	for id, value := range operation.Fields.All() {
		previous := stored.Get(id)
		previousCount, previousLongBytes := admission.CountEntries(previous), admission.SumLongKeywordBytes(previous)
		omittedCount, omittedLongBytes = omittedCount-previousCount, omittedLongBytes-previousLongBytes
		if value.Type == previous.Type && value.Int64 == previous.Int64 && bytes.Equal(value.Keyword, previous.Keyword) {
			e.unchangedCount += previousCount
		} else {
			e.changedCount += previousCount + admission.CountEntries(value)
			e.longKeywordBytes += previousLongBytes + admission.SumLongKeywordBytes(value)
		}
	}
	if keepsFields {
		e.unchangedCount += omittedCount
		e.DiskBytes += uint64(len(stored))
	} else {
		e.changedCount += omittedCount
		e.longKeywordBytes += omittedLongBytes
	}
}
