package statemachine

import (
	"bytes"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// Within these limits of a schema, and without costly keywords in the index, weight describes the work on any record's
// fields, so no record is read.
const maxNarrowFieldCount, maxNarrowFieldsBytes = 8, 1024

// ComputeFixedCost returns the part of a command's cost that depends on no stored record.
func ComputeFixedCost(command Command) admission.Cost {
	cost := admission.Cost{Weight: command.GetWeight(), DiskBytes: uint64(command.GetSize())}
	if write := getWrite(command); write != nil {
		cost = cost.Add(sumValueCosts(write.operations))
	}
	if update, isJob := command.(*Purge); isJob && update.Patch != nil {
		patchCost := sumValueCosts([]record.Operation{*update.Patch})
		for range update.Keys {
			cost = cost.Add(patchCost)
		}
		cost.DiskBytes += uint64(len(update.Keys) * update.getPatchBytes())
	}
	return cost
}

// getWrite returns the operations of command, or nil.
func getWrite(command Command) *Write {
	if restore, isRestore := command.(*Restore); isRestore {
		return restore.Records
	}
	write, _ := command.(*Write)
	return write
}

// sumValueCosts returns the memory of the values in operations, and the work of the components that index their parts.
func sumValueCosts(operations []record.Operation) (cost admission.Cost) {
	textBytes, analyzedBytes := 0, 0
	for i := range operations {
		for _, value := range operations[i].Fields.All() {
			cost.MemoryBytes += uint64(fieldindex.GetValueCost(value))
		}
		cost.Work[admission.GraphWork] += computeGraphWork(record.EmbeddingPart, operations[i].Embedding)
		for id, value := range operations[i].Parts.All() {
			cost.Work[admission.GraphWork] += computeGraphWork(id, value)
		}
		textBytes += len(operations[i].Parts.GetText())
		analyzedBytes += countAnalyzedBytes(operations[i].Parts.GetText())
	}
	cost.MemoryBytes += capacity.EstimateTextBytes(textBytes)
	cost.Work[admission.TextWork] = admission.ComputeTextWork(analyzedBytes)
	return cost
}

// countAnalyzedBytes returns the size of a record.TextPart after normalization, in which a character may grow elevenfold.
func countAnalyzedBytes(texts record.Fields) int {
	count := len(texts)
	for _, value := range texts.All() {
		count += analyzer.CountAddedBytes(value.Keyword)
	}
	return count
}

func computeGraphWork(id record.PartID, value []byte) uint64 {
	if len(value) == 0 || !id.IsEmbedding() {
		return 0
	}
	return admission.ComputeGraphWork(len(value) / id.GetElementType().GetSize())
}

// EstimateCost returns the whole cost of command, for which it compares that with the records that source holds now.
func EstimateCost(
	command Command, schema *record.Schema, source *store.Store, hasCostlyKeywords bool,
) (admission.Cost, error) {
	e := estimator{Cost: ComputeFixedCost(command), maxFieldsBytes: schema.ComputeMaxFieldsBytes()}
	e.isNarrow = !hasCostlyKeywords && len(schema.Fields) <= maxNarrowFieldCount && e.maxFieldsBytes <= maxNarrowFieldsBytes
	var err error
	if e.isNarrow && !hasTextPatch(command) {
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
	e.Work[admission.TextWork] += admission.ComputeTextWork(e.keptTextBytes)
	return e.Cost, err
}

// isTextPatch reports whether the text after operation depends on the stored one.
func isTextPatch(operation *record.Operation) bool {
	return operation.KeepsFields() && len(operation.Parts.GetText()) > 0
}

func hasTextPatch(command Command) bool {
	switch command := command.(type) {
	case *Write:
		for i := range command.operations {
			if isTextPatch(&command.operations[i]) {
				return true
			}
		}
	case *Purge:
		return command.Patch != nil && isTextPatch(command.Patch)
	}
	return false
}

type estimator struct {
	admission.Cost
	maxFieldsBytes int
	// isNarrow says that the stored fields do not matter. view is then nil, unless a text is patched.
	isNarrow bool
	view     *store.View
	// changedCount and unchangedCount count index entries.
	changedCount, unchangedCount int
	// longKeywordBytes sums the long keywords of the changed entries.
	longKeywordBytes int
	// keptTextBytes sums the stored texts that the index must analyze again.
	keptTextBytes int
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
			err = e.readAndAddOperation(new(command.getOperation(command.Keys[i])))
			e.entryFieldBytes += command.getPatchBytes()
		}
	case *Restore:
		for i := 0; command.Records != nil && i < len(command.Records.operations); i++ {
			e.addOperation(&command.Records.operations[i], nil)
		}
	}
	return err
}

func (e *estimator) readAndAddOperation(operation *record.Operation) error {
	if isTextPatch(operation) {
		text, err := e.view.GetPart(operation.Key, record.TextPart)
		if err != nil {
			return err
		}
		patch := operation.Parts.GetText()
		patched := record.Fields(nil).AppendPatched(text, patch)
		e.keptTextBytes += max(countAnalyzedBytes(patched)-countAnalyzedBytes(patch), 0)
		e.entryFieldBytes += len(text)
		e.DiskBytes += uint64(max(len(patched)-len(patch), 0))
	}
	var stored record.Record
	if !e.isNarrow {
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
	keepsFields := operation.KeepsFields()
	if e.isNarrow {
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
	for range operation.Increments.All() {
		e.changedCount += 2
	}
	if keepsFields {
		e.unchangedCount += omittedCount
		e.DiskBytes += uint64(len(stored))
	} else {
		e.changedCount += omittedCount
		e.longKeywordBytes += omittedLongBytes
	}
}
