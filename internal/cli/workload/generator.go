package workload

import (
	"math"
	"slices"
	"strconv"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	sellerCount      = 100_000
	maxCategoryCount = 200
	// Prices are log-uniform between these bounds.
	minPrice, maxPrice = 100, 100_000

	// Partition p owns the expires_at values from firstExpiry + p*partitionExpirySpan.
	firstExpiry         = 1_800_000_000
	partitionExpirySpan = 1_000_000_000
	// Lifetimes are exponential with this mean, and at most maxLifetime times it.
	meanLifetimeSeconds = 200_000
	maxLifetime         = 16

	distanceSampleCount = 4096
)

// MaxPurgeCount is the highest value of Listing.Epoch.
const MaxPurgeCount = math.MaxUint8

// Labels of the independent streams.
const (
	listingLabel = iota
	queryLabel
	sellerLabel
	priceLabel
	expiryLabel
	clusterLabel
	categoryLabel
	coordinateLabel
	revisionLabel
	directionLabel
	meanLabel
	shiftLabel
	listsLabel
	titleLabel
	descriptionLabel
	signalsLabel
)

// Dataset supplies embeddings and the categories that correlate with them.
// LoadFashionMNIST and NewSyntheticDataset return one.
type Dataset interface {
	// GetDimensions returns the length of every embedding.
	GetDimensions() int
	// getCategoryShares returns each category's share of the listings.
	getCategoryShares() []float64
	// In the next two methods, number is unique to the listing's slot in all
	// partitions, and source to its identity.
	computeCategory(listing Listing, number uint64, source stream) int
	fillEmbedding(embedding []float32, listing Listing, number uint64, source stream)
	fillQuery(embedding []float32, index uint64, source stream)
	computeQueryCategory(index uint64, source stream) int
	isLargestSellerSpecialized() bool
}

// Config defines a data set. Drivers that share a cluster use equal values.
type Config struct {
	Seed           uint64
	Dataset        Dataset
	PartitionCount int
	// PurgeFraction is the share of the live listings that each purge filter matches.
	PurgeFraction float64
	// PurgeNearest orders expires_at by the distance from one point instead of at random.
	PurgeNearest bool
	// HasLists adds ListFields to the listings, and the search classes with lists and $or.
	HasLists bool
	// HasText adds a title and a description to the listings.
	HasText bool
	// HasSignals adds Signals to the listings.
	HasSignals bool
}

// Generator computes the contents of listings. It is safe for concurrent use.
type Generator struct {
	config                 Config
	listingRoot, queryRoot stream
	sellers, categories    []string
	// With PurgeNearest: the point, and a sorted sample of distances from it.
	purgeCenter     []float32
	sortedDistances []float32
}

// NewGenerator returns the generator for config.
func NewGenerator(config Config) *Generator {
	root := stream(config.Seed)
	g := &Generator{
		config:      config,
		listingRoot: root.deriveStream(listingLabel),
		queryRoot:   root.deriveStream(queryLabel),
		sellers:     formatNames("s", sellerCount),
		categories:  ListCategories(),
	}
	if config.PurgeNearest {
		g.purgeCenter = g.ComputeQuery(0)
		for slot := range uint32(distanceSampleCount) {
			g.sortedDistances = append(g.sortedDistances, g.computeCenterDistance(Identity{Slot: slot}))
		}
		slices.Sort(g.sortedDistances)
	}
	return g
}

// ListCategories returns every category that a generated listing can have. The
// names distinguish generated listings from other records.
func ListCategories() []string {
	return formatNames("bench-c", maxCategoryCount)
}

func formatNames(prefix string, count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = prefix + strconv.Itoa(i)
	}
	return names
}

// GetDimensions returns the length of every embedding.
func (g *Generator) GetDimensions() int { return g.config.Dataset.GetDimensions() }

func (g *Generator) computeNumber(identity Identity) uint64 {
	return uint64(identity.Slot)*uint64(g.config.PartitionCount) + uint64(identity.Partition)
}

func (g *Generator) deriveSource(identity Identity) stream {
	return g.listingRoot.deriveStream(g.computeNumber(identity)).deriveStream(uint64(identity.Generation))
}

// ComputeFields returns the indexed values of listing.
func (g *Generator) ComputeFields(listing Listing) Fields {
	source := g.deriveSource(listing.Identity)
	category := g.config.Dataset.computeCategory(listing, g.computeNumber(listing.Identity), source)
	fields := Fields{
		Seller:    g.sellers[g.computeSeller(source.deriveStream(sellerLabel), category)],
		Category:  g.categories[category],
		Price:     g.ComputePrice(listing),
		ExpiresAt: g.ComputeExpiry(listing),
	}
	if g.config.HasLists {
		fields.Lists = computeLists(source.deriveStream(listsLabel), category)
	}
	if g.config.HasSignals {
		fields.Signals = computeSignals(source.deriveStream(signalsLabel))
	}
	return fields
}

// computeSeller draws a Zipf rank. A specialized seller 0 has a quarter of categories 2 to 4, or 3% of all listings.
func (g *Generator) computeSeller(source stream, category int) int {
	rank := ComputeZipfRank(source.nextUniform(), sellerCount)
	switch {
	case !g.config.Dataset.isLargestSellerSpecialized():
		return rank
	case category >= 2 && category <= 4 && source.nextUniform() < 0.25:
		return 0
	default:
		return min(rank+1, sellerCount-1)
	}
}

// ComputePrice returns the price of listing.
func (g *Generator) ComputePrice(listing Listing) int64 {
	source := g.deriveSource(listing.Identity).deriveStream(priceLabel).deriveStream(uint64(listing.PriceRevision))
	return computePriceQuantile(source.nextUniform())
}

func computePriceQuantile(quantile float64) int64 {
	return int64(minPrice * math.Exp(quantile*math.Log(maxPrice/minPrice)))
}

// ComputeExpiry returns the expires_at of listing. Exponential lifetimes are
// memoryless, so each purge matches PurgeFraction of the listings of every epoch.
func (g *Generator) ComputeExpiry(listing Listing) int64 {
	source := g.deriveSource(listing.Identity).deriveStream(expiryLabel)
	quantile := source.nextUniform()
	if g.config.PurgeNearest {
		rank, _ := slices.BinarySearch(g.sortedDistances, g.computeCenterDistance(listing.Identity))
		quantile = (float64(rank) + quantile) / (distanceSampleCount + 1)
	}
	lifetime := min(-math.Log1p(-quantile), maxLifetime)
	return g.ComputePurgeCutoff(listing.Partition, listing.Epoch) + int64(lifetime*meanLifetimeSeconds)
}

// ComputePurgeCutoff returns the expires_at below which the purge that begins
// epoch deletes the listings of partition. Listings of that epoch are not below it.
func (g *Generator) ComputePurgeCutoff(partition uint32, epoch uint8) int64 {
	step := min(-math.Log1p(-g.config.PurgeFraction), maxLifetime+1)
	return firstExpiry + int64(partition)*partitionExpirySpan + int64(epoch)*int64(step*meanLifetimeSeconds)
}

func (g *Generator) computeCenterDistance(identity Identity) float32 {
	return vector.ComputeDistance(vector.L2, g.purgeCenter, g.ComputeEmbedding(Listing{Identity: identity}))
}

// FillEmbedding writes the embedding of listing to a buffer of GetDimensions values.
func (g *Generator) FillEmbedding(embedding []float32, listing Listing) {
	g.config.Dataset.fillEmbedding(embedding, listing, g.computeNumber(listing.Identity), g.deriveSource(listing.Identity))
}

// ComputeEmbedding returns the embedding of listing.
func (g *Generator) ComputeEmbedding(listing Listing) []float32 {
	embedding := make([]float32, g.GetDimensions())
	g.FillEmbedding(embedding, listing)
	return embedding
}

// ComputeQuery returns a search embedding. Queries are distributed like the
// listings, and are not among them.
func (g *Generator) ComputeQuery(index uint64) []float32 {
	embedding := make([]float32, g.GetDimensions())
	g.config.Dataset.fillQuery(embedding, index, g.queryRoot.deriveStream(index))
	return embedding
}
