package checker

import (
	"math"
	"math/rand/v2"
	"slices"
)

// FieldTypes is the default schema and a list. A cluster needs sizes only if a history uses it.
var FieldTypes = map[string]string{
	"seller": "keyword", "category": "keyword", "price": "int64", "expires_at": "int64", "sizes": "keyword_list",
}

// Content is a record with FieldTypes, without its id and version. The
// zero value of each part means that the part is absent.
type Content struct {
	Seller    string    `json:",omitempty"`
	Category  string    `json:",omitempty"`
	Price     int64     `json:",omitempty"`
	ExpiresAt int64     `json:",omitempty"`
	Sizes     List      `json:",omitempty"`
	Embedding Embedding `json:",omitempty"`
	Payload   string    `json:",omitempty"`
	// These need NewTextSchema. A text has the words of a TextQuery, with one space between two.
	Title, Description string      `json:",omitempty"`
	Typed              TypedValues `json:",omitzero"`
}

// Parts is a set of the parts of a Content.
type Parts uint16

// The parts that a patch can name.
const (
	SellerPart Parts = 1 << iota
	CategoryPart
	PricePart
	ExpiresAtPart
	EmbeddingPart
	PayloadPart
	SizesPart
	TitlePart
	DescriptionPart
	TypedPart
)

// applyPatch returns c with the named parts taken from patch.
func (c Content) applyPatch(patch Content, parts Parts) Content {
	copyIf(parts&SellerPart != 0, &c.Seller, patch.Seller)
	copyIf(parts&CategoryPart != 0, &c.Category, patch.Category)
	copyIf(parts&PricePart != 0, &c.Price, patch.Price)
	copyIf(parts&ExpiresAtPart != 0, &c.ExpiresAt, patch.ExpiresAt)
	copyIf(parts&EmbeddingPart != 0, &c.Embedding, patch.Embedding)
	copyIf(parts&PayloadPart != 0, &c.Payload, patch.Payload)
	copyIf(parts&SizesPart != 0, &c.Sizes, patch.Sizes)
	copyIf(parts&TitlePart != 0, &c.Title, patch.Title)
	copyIf(parts&DescriptionPart != 0, &c.Description, patch.Description)
	copyIf(parts&TypedPart != 0, &c.Typed, patch.Typed)
	return c
}

func copyIf[T any](condition bool, target *T, value T) {
	if condition {
		*target = value
	}
}

// Embedding is the seed of a generated vector, from 1 to MaxEmbedding. Seeds that
// are equal modulo ClusterCount give vectors that are near each other.
type Embedding uint32

// Dimensions is the length of every vector. It must not change after its first use.
var Dimensions = 64

const (
	// ClusterCount is the number of clusters of vectors.
	ClusterCount = 16
	// MaxEmbedding is the largest seed that a float32 holds exactly.
	MaxEmbedding = 1<<24 - 1
	// corruptEmbedding stands for a vector that no seed generates.
	corruptEmbedding = math.MaxUint32
)

// GenerateVector returns the vector of e, or nil for 0. Its first component
// encodes e, so that a history need not hold vectors.
func (e Embedding) GenerateVector() []float32 {
	if e == 0 {
		return nil
	}
	center, noise := rand.NewPCG(uint64(e%ClusterCount), 1), rand.NewPCG(uint64(e), 2)
	vector := make([]float32, Dimensions)
	for i := range vector {
		// Integer arithmetic gives the same bits on every platform.
		vector[i] = float32(int64(center.Uint64()%2048)+int64(noise.Uint64()%1024)-1536) / 1024
	}
	vector[0] = float32(e) / (MaxEmbedding + 1)
	return vector
}

func identifyEmbedding(vector []float32) Embedding {
	if len(vector) == 0 {
		return 0
	}
	if seed := Embedding(vector[0] * (MaxEmbedding + 1)); slices.Equal(vector, seed.GenerateVector()) {
		return seed
	}
	return corruptEmbedding
}

// Distances computes cosine distances and caches the vectors. It is not safe for
// concurrent use.
type Distances map[Embedding][]float32

// Compute returns 1 - cos of two embeddings other than 0.
func (d Distances) Compute(first, second Embedding) float64 {
	a, b := d.getVector(first), d.getVector(second)
	var product, normA, normB float64
	for i := range a {
		x, y := float64(a[i]), float64(b[i])
		product, normA, normB = product+x*y, normA+x*x, normB+y*y
	}
	return 1 - product/math.Sqrt(normA*normB)
}

func (d Distances) getVector(embedding Embedding) []float32 {
	if d[embedding] == nil {
		d[embedding] = embedding.GenerateVector()
	}
	return d[embedding]
}
