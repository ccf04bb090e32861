package textcomponent_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
)

const textID, textPart = 1, 2

// fixture is an index with a price column and a text component, and its records.
type fixture struct {
	t      *testing.T
	random *rand.Rand
	config index.Config
	index  *index.Index
	text   *textcomponent.Component
	fields map[record.Key]record.Fields
	parts  map[record.Key][]byte
}

func newFixture(t *testing.T) *fixture {
	schema, err := record.NewSchema(4, vector.L2, map[string]string{"price": "int64"})
	require.NoError(t, err)
	definitions := append(index.ListComponents(schema), component.Definition{ID: textID, PartID: textPart, Kind: newKind(t)})
	f := &fixture{
		t: t, random: rand.New(rand.NewPCG(1, 1)), fields: map[record.Key]record.Fields{}, parts: map[record.Key][]byte{},
		config: index.Config{
			Schema: schema, Budget: memory.NewBudget("index", 64<<20), Workers: 2,
			ListComponents: func(*record.Schema) []component.Definition { return definitions },
		},
	}
	f.index, err = index.New(f.config)
	require.NoError(t, err)
	t.Cleanup(func() {
		f.index.Close()
		assert.Zero(t, f.config.Budget.Used())
	})
	require.NoError(t, f.index.UseComponent(textID, func(c component.Component) error {
		f.text = c.(*textcomponent.Component)
		return nil
	}))
	return f
}

// putRecords writes the records from first up to end. Nine in ten get their number plus priceOffset as their price.
func (f *fixture) putRecords(first, end, priceOffset int, changesText bool) {
	var changes []index.Change
	for number := first; number < end; number++ {
		change := index.Change{Key: record.NewKey(strconv.Itoa(number))}
		if f.random.IntN(10) > 0 {
			change.Fields = change.Fields.Append(priceField, record.NewInt64(int64(number+priceOffset)))
		}
		if changesText {
			f.parts[change.Key] = generatePart(f.random)
			change.Parts = record.Parts{}.Append(textPart, f.parts[change.Key])
		}
		f.fields[change.Key], changes = change.Fields, append(changes, change)
	}
	require.NoError(f.t, f.index.Apply(changes))
}

// finishMerges runs the merges that an idle builder would.
func (f *fixture) finishMerges() {
	for hasWorked := true; hasWorked; {
		var err error
		hasWorked, err = f.index.RunTask(component.FillCache)
		require.NoError(f.t, err)
	}
}
