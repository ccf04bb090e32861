package workload

import (
	"fmt"
	"math"
)

const (
	// A listing draws one of rankCount Zipf ranks, and consecutive ranks share a category.
	rankCount        = 1000
	ranksPerCategory = rankCount / maxCategoryCount
	// Each cluster takes its basis from a shared pool, which fits in the CPU cache.
	directionCount         = 256
	maxIntrinsicDimensions = 48
	// A cluster's center moves by driftPerGeneration, up to maxDriftGenerations times.
	driftPerGeneration, maxDriftGenerations = 0.03, 16
	// duplicateShare of the listings use one of their cluster's stock embeddings.
	duplicateShare, stockEmbeddingCount = 0.02, 4
)

// clusterShape holds the parameters of a synthetic data set. Lengths are relative to a cluster's unit center.
type clusterShape struct {
	// With ranksPerCategory clusters in a category, their sizes follow the ranks. Otherwise they are equal.
	clustersPerCategory int
	// intrinsicDimensions, a multiple of 4, is the dimension of the subspace that a cluster spans.
	intrinsicDimensions int
	// categoryWeight draws the clusters of a category together.
	categoryWeight float32
	// Noise is isotropic, and the mean is shared by all embeddings.
	clusterRadius, noiseLength, meanLength float64
	// miscategorizedShare of the listings have the category of a random cluster.
	miscategorizedShare float64
	// hasSpecializedSeller restricts the largest seller to three categories.
	hasSpecializedSeller bool
}

var (
	clusteredShape = clusterShape{
		clustersPerCategory: ranksPerCategory, intrinsicDimensions: 16, categoryWeight: 0.75,
		clusterRadius: 0.55, noiseLength: 0.08, miscategorizedShare: 0.1,
	}
	hardShape = clusterShape{
		clustersPerCategory: 20, intrinsicDimensions: 48, categoryWeight: 1.5,
		clusterRadius: 0.9, noiseLength: 0.2, meanLength: 0.7, miscategorizedShare: 0.05, hasSpecializedSeller: true,
	}
	isotropicShape = clusterShape{
		clustersPerCategory: 20, intrinsicDimensions: 48, categoryWeight: 1.5,
		clusterRadius: 1.3, noiseLength: 1.3, miscategorizedShare: 0.05, hasSpecializedSeller: true,
	}
)

// clusteredDataset has unit embeddings in clusters of low intrinsic dimension.
type clusteredDataset struct {
	clusterShape
	dimensions int
	root       stream
	centers    [][]float32
	bases      [][][]float32
}

// NewClusteredDataset returns synthetic unit embeddings of any length, in 1,000 separate clusters.
func NewClusteredDataset(seed uint64, dimensions int) Dataset {
	return newClusteredDataset(clusteredShape, seed, dimensions)
}

// NewSyntheticDataset returns the data set called name. "clustered" is that of NewClusteredDataset. "hard" has
// 4,000 clusters that are wider than the gaps between them. In "isotropic", noise outweighs the clusters' centers.
func NewSyntheticDataset(name string, seed uint64, dimensions int) (Dataset, error) {
	shapes := map[string]clusterShape{"clustered": clusteredShape, "hard": hardShape, "isotropic": isotropicShape}
	shape, exists := shapes[name]
	if !exists {
		return nil, fmt.Errorf("data set %q is unknown; expected clustered, hard or isotropic", name)
	}
	return newClusteredDataset(shape, seed, dimensions), nil
}

func newClusteredDataset(shape clusterShape, seed uint64, dimensions int) Dataset {
	d := &clusteredDataset{clusterShape: shape, dimensions: dimensions, root: stream(seed).deriveStream(directionLabel)}
	source, meanSource := d.root, stream(seed).deriveStream(meanLabel)
	mean := drawUnitVector(&meanSource, dimensions)
	var directions [directionCount][]float32
	for i := range directions {
		directions[i] = drawUnitVector(&source, dimensions)
	}
	var categoryCenter []float32
	for cluster := range maxCategoryCount * shape.clustersPerCategory {
		if cluster%shape.clustersPerCategory == 0 {
			categoryCenter = drawUnitVector(&source, dimensions)
		}
		center := drawUnitVector(&source, dimensions)
		addScaled(center, shape.categoryWeight, categoryCenter)
		normalizeVector(center)
		addScaled(center, float32(shape.meanLength), mean)
		// An odd stride visits distinct directions.
		first, stride := source.nextUint64(), source.nextUint64()|1
		basis := make([][]float32, shape.intrinsicDimensions)
		for axis := range basis {
			basis[axis] = directions[(first+uint64(axis)*stride)%directionCount]
		}
		d.centers, d.bases = append(d.centers, center), append(d.bases, basis)
	}
	return d
}

func addScaled(sum []float32, factor float32, values []float32) {
	for i, value := range values {
		sum[i] += factor * value
	}
}

func drawUnitVector(source *stream, dimensions int) []float32 {
	values := make([]float32, dimensions)
	for i := range values {
		values[i] = source.nextNormal()
	}
	normalizeVector(values)
	return values
}

func normalizeVector(values []float32) {
	var squaredNorm float32
	for _, value := range values {
		squaredNorm += value * value
	}
	if squaredNorm == 0 {
		values[0] = 1
		return
	}
	scale := float32(1 / math.Sqrt(float64(squaredNorm)))
	for i := range values {
		values[i] *= scale
	}
}

func (d *clusteredDataset) GetDimensions() int { return d.dimensions }

func (d *clusteredDataset) getCategoryShares() []float64 {
	shares := make([]float64, maxCategoryCount)
	for i := range shares {
		shares[i] = computeZipfShare(i*ranksPerCategory, (i+1)*ranksPerCategory, rankCount)
	}
	return shares
}

func (d *clusteredDataset) computeCluster(source stream) int {
	source = source.deriveStream(clusterLabel)
	rank := ComputeZipfRank(source.nextUniform(), rankCount)
	if d.clustersPerCategory == ranksPerCategory {
		return rank
	}
	return rank/ranksPerCategory*d.clustersPerCategory + int(source.nextUint64()%uint64(d.clustersPerCategory))
}

func (d *clusteredDataset) isLargestSellerSpecialized() bool { return d.hasSpecializedSeller }

func (d *clusteredDataset) computeQueryCategory(_ uint64, source stream) int {
	return d.computeCluster(source) / d.clustersPerCategory
}

func (d *clusteredDataset) computeCategory(_ Listing, _ uint64, source stream) int {
	if other := source.deriveStream(categoryLabel); other.nextUniform() < d.miscategorizedShare {
		source = other
	}
	return d.computeCluster(source) / d.clustersPerCategory
}

func (d *clusteredDataset) fillEmbedding(embedding []float32, listing Listing, _ uint64, source stream) {
	cluster := d.computeCluster(source)
	revision := source.deriveStream(revisionLabel).deriveStream(uint64(listing.EmbeddingRevision))
	drift := driftPerGeneration * float32(min(listing.Generation, maxDriftGenerations))
	if revision.nextUniform() < duplicateShare {
		source = d.root.deriveStream(uint64(cluster)*stockEmbeddingCount + revision.nextUint64()%stockEmbeddingCount)
		revision, drift = source.deriveStream(revisionLabel), 0
	}
	d.fillPoint(embedding, cluster, source.deriveStream(coordinateLabel), revision, drift)
}

func (d *clusteredDataset) fillQuery(embedding []float32, _ uint64, source stream) {
	d.fillPoint(embedding, d.computeCluster(source), source.deriveStream(coordinateLabel), source.deriveStream(revisionLabel), 0)
}

// fillPoint writes a point of cluster. The position stream fixes most of it, so
// the revisions of one listing are near each other.
func (d *clusteredDataset) fillPoint(embedding []float32, cluster int, position, revision stream, drift float32) {
	var coordinates [maxIntrinsicDimensions]float32
	axisScale := float32(d.clusterRadius / math.Sqrt(float64(d.intrinsicDimensions)))
	for axis := range d.intrinsicDimensions {
		coordinates[axis] = axisScale * (0.8*position.nextNormal() + 0.6*revision.nextNormal())
	}
	coordinates[0] += drift

	// Each component of the noise is a signed byte, whose deviation is 74.
	noiseScale := float32(d.noiseLength / 74 / math.Sqrt(float64(d.dimensions)))
	var noiseBits uint64
	for i, center := range d.centers[cluster] {
		if i%8 == 0 {
			noiseBits = revision.nextUint64()
		}
		embedding[i] = center + noiseScale*float32(int8(noiseBits))
		noiseBits >>= 8
	}
	basis := d.bases[cluster]
	for axis := 0; axis < len(basis); axis += 4 {
		n := len(embedding)
		b0, b1, b2, b3 := basis[axis][:n], basis[axis+1][:n], basis[axis+2][:n], basis[axis+3][:n]
		c0, c1, c2, c3 := coordinates[axis], coordinates[axis+1], coordinates[axis+2], coordinates[axis+3]
		for i := range embedding {
			embedding[i] += c0*b0[i] + c1*b1[i] + c2*b2[i] + c3*b3[i]
		}
	}
	normalizeVector(embedding)
}
