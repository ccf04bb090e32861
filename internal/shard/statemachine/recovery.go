package statemachine

import "github.com/lagbound/lagbound/internal/base/record"

// recoveryGap exceeds the number of writes that a replica can have missed: it is
// more than 100 days of 120,000 writes a second to one shard.
const recoveryGap = 1 << 40

// Recovery follows the last entry of a shard that continues without its majority. It skips
// the sequences that lost writes may have had, so that every earlier change feed cursor expires.
// Missed epochs may have skipped more versions than it does, so it is the gap's random part that keeps them from recurring.
type Recovery struct{}

// GetWeight implements Command.
func (*Recovery) GetWeight() uint64 { return 0 }

// GetSize implements Command.
func (*Recovery) GetSize() int { return 1 }

func (*Recovery) appendTo(buffer []byte) []byte { return append(buffer, recoveryKind) }

func (*Recovery) applyTo(t *transaction) (Result, error) {
	if t.header.Version < Version4 {
		t.state.Version += recoveryGap
		t.state.Sequence += recoveryGap
		return Result{}, nil
	}
	gap := recoveryGap + computeBranchGap(t.entryTerm)
	t.skipVersions(gap)
	t.state.Sequence += gap
	return Result{}, nil
}

// PredictSplit returns what applying entry leaves of a shard's keyRange, and the ID
// of the shard that takes the rest, or 0.
func PredictSplit(entry []byte, keyRange record.Range) (remaining record.Range, newShardID uint64, err error) {
	_, commands, err := decodeEntry(entry)
	for _, command := range commands {
		if split, isSplit := command.(*Split); isSplit && split.appliesTo(keyRange) {
			return keyRange.Divide(2)[0], split.NewShardID, err
		}
	}
	return keyRange, 0, err
}

// CollectFieldTypes calls record.Fields.CollectTypes for each operation in entry, and adds its Header.LogicalTypes.
func CollectFieldTypes(entry []byte, types map[uint32]uint32) error {
	header, commands, err := decodeEntry(entry)
	header.LogicalTypes.CollectTypes(types)
	for _, command := range commands {
		if drop, isDrop := command.(*DropEmbeddings); isDrop {
			drop.Dropped.CollectTypes(types)
		}
		write, _ := command.(*Write)
		if restore, isRestore := command.(*Restore); isRestore {
			write = restore.Records
		}
		if update, isJob := command.(*Purge); isJob && update.Patch != nil {
			update.Patch.Fields.CollectTypes(types)
			update.Patch.Parts.CollectTypes(types)
		}
		for i := 0; write != nil && i < len(write.operations); i++ {
			write.operations[i].Fields.CollectTypes(types)
			write.operations[i].Increments.CollectTypes(types)
			write.operations[i].Parts.CollectTypes(types)
		}
	}
	return err
}
