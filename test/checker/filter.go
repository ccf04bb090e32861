package checker

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// List is a keyword list in a comparable form: a comma, then each keyword and a comma.
type List string

// NewList keeps the order and the duplicates of keywords, which contain no comma.
func NewList(keywords ...string) List {
	return List(strings.Join(slices.Concat([]string{""}, keywords, []string{""}), ","))
}

func (l List) listKeywords() []string {
	return strings.FieldsFunc(string(l), func(character rune) bool { return character == ',' })
}

func (l List) contains(keyword string) bool { return strings.Contains(string(l), ","+keyword+",") }

func (l List) lacks(keyword string) bool { return !l.contains(keyword) }

// Filter is a conjunction. A zero field is no condition.
type Filter struct {
	Seller         string   `json:",omitempty"`
	ExcludedSeller string   `json:",omitempty"`
	Categories     []string `json:",omitempty"`
	HasCategory    *bool    `json:",omitempty"`
	// MinPrice is inclusive and PriceBelow is exclusive.
	MinPrice   int64 `json:",omitempty"`
	PriceBelow int64 `json:",omitempty"`
	HasPrice   *bool `json:",omitempty"`
	ExpiresAt  int64 `json:",omitempty"`

	AnySizes, AllSizes, ExcludedSizes []string    `json:",omitempty"`
	HasSizes                          *bool       `json:",omitempty"`
	IDs, ExcludedIDs                  []string    `json:",omitempty"`
	Typed                             TypedFilter `json:",omitzero"`
	// Text is $text, which no alternative may have.
	Text *TextQuery `json:",omitempty"`
	// Alternatives are the filters of $or.
	Alternatives []Filter `json:",omitempty"`
}

// Matches reports whether the record with id and content meets every condition.
func (f *Filter) Matches(id string, content *Content) bool {
	return (f.Seller == "" || content.Seller == f.Seller) &&
		(f.ExcludedSeller == "" || content.Seller != f.ExcludedSeller) &&
		(f.Categories == nil || slices.Contains(f.Categories, content.Category)) &&
		(f.HasCategory == nil || *f.HasCategory == (content.Category != "")) &&
		(f.MinPrice == 0 || content.Price != 0 && content.Price >= f.MinPrice) &&
		(f.PriceBelow == 0 || content.Price != 0 && content.Price < f.PriceBelow) &&
		(f.HasPrice == nil || *f.HasPrice == (content.Price != 0)) &&
		(f.ExpiresAt == 0 || content.ExpiresAt == f.ExpiresAt) &&
		(f.IDs == nil || slices.Contains(f.IDs, id)) && !slices.Contains(f.ExcludedIDs, id) &&
		f.matchesSizes(content.Sizes) && f.matchesAlternative(id, content) &&
		f.Typed.matches(&content.Typed) && f.Text.matches(content)
}

func (f *Filter) matchesSizes(sizes List) bool {
	return (f.AnySizes == nil || slices.ContainsFunc(f.AnySizes, sizes.contains)) &&
		!slices.ContainsFunc(f.AllSizes, sizes.lacks) && !slices.ContainsFunc(f.ExcludedSizes, sizes.contains) &&
		(f.HasSizes == nil || *f.HasSizes == (len(sizes) > 1))
}

func (f *Filter) matchesAlternative(id string, content *Content) bool {
	for i := range f.Alternatives {
		if f.Alternatives[i].Matches(id, content) {
			return true
		}
	}
	return f.Alternatives == nil
}

func (f *Filter) encode() client.Filter {
	filter := client.Filter{}
	addCondition := func(isSet bool, name string, condition *lagboundv1.Condition) {
		if isSet && filter[name] != nil {
			proto.Merge(filter[name], condition)
		} else if isSet {
			filter[name] = condition
		}
	}
	addCondition(f.Seller != "", "seller", client.Equal(f.Seller))
	addCondition(f.ExcludedSeller != "", "seller", client.NotIn(f.ExcludedSeller))
	addCondition(f.Categories != nil, "category", client.In(f.Categories...))
	addCondition(f.HasCategory != nil, "category", &lagboundv1.Condition{Exists: f.HasCategory})
	addCondition(f.MinPrice != 0, "price", client.AtLeast(f.MinPrice))
	addCondition(f.PriceBelow != 0, "price", client.LessThan(f.PriceBelow))
	addCondition(f.HasPrice != nil, "price", &lagboundv1.Condition{Exists: f.HasPrice})
	addCondition(f.ExpiresAt != 0, "expires_at", client.Equal(f.ExpiresAt))
	addCondition(f.AnySizes != nil, "sizes", client.In(f.AnySizes...))
	addCondition(f.AllSizes != nil, "sizes", client.All(f.AllSizes...))
	addCondition(f.ExcludedSizes != nil, "sizes", client.NotIn(f.ExcludedSizes...))
	addCondition(f.HasSizes != nil, "sizes", &lagboundv1.Condition{Exists: f.HasSizes})
	addCondition(f.IDs != nil, "$id", client.In(f.IDs...))
	addCondition(f.ExcludedIDs != nil, "$id", client.NotIn(f.ExcludedIDs...))
	addCondition(f.Text != nil, "$text", &lagboundv1.Condition{Text: f.Text.encode()})
	f.Typed.encode(addCondition)
	for i := range f.Alternatives {
		addCondition(true, "$or", client.AnyOf(f.Alternatives[i].encode()))
	}
	return filter
}
