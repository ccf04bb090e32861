package fieldindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
)

func TestCheckStructureFindsPlantedDamageInLists(t *testing.T) {
	getBlock := func(s *listStore) *listBlock { return s.blocks.get(s.firstBlocks.Items[7]) }
	for name, damage := range map[string]func(*listStore){
		"none":               func(*listStore) {},
		"invalid block":      func(s *listStore) { s.firstBlocks.Items[7] = 1 << 20 },
		"lost list":          func(s *listStore) { s.storeList(7, noBlock) },
		"cycle":              func(s *listStore) { getBlock(s).next = s.firstBlocks.Items[7] },
		"other row":          func(s *listStore) { getBlock(s).row = 8 },
		"invalid keyword ID": func(s *listStore) { getBlock(s).keywordIDs[1] = 1 << 30 },
		"missing entry":      func(s *listStore) { s.changeEntries(7, s.index.remove) },
		"repeated entry":     func(s *listStore) { s.changeEntries(7, s.index.insert) },
		"wrong bitmap":       func(s *listStore) { s.bitmaps.setRow(3, 7, true) },
	} {
		table := newTestTable(t, 2000)
		require.NoError(t, table.SetFields([]record.Field{{Name: "tags", Type: record.KeywordList}}))
		for number := range 1000 {
			list := record.NewKeywordList(fmt.Sprint("a", number%5), fmt.Sprint("b", number))
			_, err := table.Insert(getKey(number), 1, record.Fields{}.Append(0, list))
			require.NoError(t, err)
		}
		damage(table.columns[0].lists)
		_, corruptCount := table.CheckStructure(concurrent.NewWorkerPool(1), func() {})
		require.Equal(t, name != "none", corruptCount > 0, name)
	}
}
