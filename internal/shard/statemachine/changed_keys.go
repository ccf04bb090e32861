package statemachine

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
)

// AppendChangedKeys appends the keys of all records that the log entry data may change.
// It fails for a command that names none.
func AppendChangedKeys(keys []record.Key, data []byte) ([]record.Key, error) {
	_, commands, err := decodeEntry(data)
	if err != nil {
		return nil, err
	}
	for _, command := range commands {
		switch command := command.(type) {
		case *Write:
			for i := range command.operations {
				keys = append(keys, command.operations[i].Key)
			}
		case *Purge:
			keys = append(keys, command.Keys...)
		case *Checksum:
		default:
			return nil, fmt.Errorf("a command of type %T may change any record", command)
		}
	}
	return keys, nil
}
