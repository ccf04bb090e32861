package workload

import "math"

const (
	clusterCount        = 1000
	clustersPerCategory = clusterCount / maxCategoryCount
	// intrinsicDimensions is the dimension of the subspace that a cluster spans.
	intrinsicDimensions = 16
	// Each cluster takes its basis from a shared pool, which fits in the CPU cache.
	directionCount = 256
	// Lengths relative to a cluster's unit center.
	clusterRadius, noiseLength = 0.55, 0.08
	// A cluster's center moves by driftPerGeneration, up to maxDriftGenerations times.
	driftPerGeneration, maxDriftGenerations = 0.03, 16
	// duplicateShare of the listings use one of their cluster's stock embeddings.
	duplicateShare, stockEmbeddingCount = 0.02, 4
	// miscategorizedShare of the listings have the category of a random cluster.
	miscategorizedShare = 0.1
)

// clusteredDataset has unit embeddings in Zipf-sized clusters of low intrinsic dimension.
type clusteredDataset struct {
	dimensions int
	root       stream
	centers    [clusterCount][]float32
	bases      [clusterCount][intrinsicDimensions][]float32
}

// NewClusteredDataset returns synthetic unit embeddings of any length.
func NewClusteredDataset(seed uint64, dimensions int) Dataset {
	d := &clusteredDataset{dimensions: dimensions, root: stream(seed).deriveStream(directionLabel)}
	source := d.root
	var directions [directionCount][]float32
	for i := range directions {
		directions[i] = drawUnitVector(&source, dimensions)
	}
	var categoryCenter []float32
	for cluster := range clusterCount {
		if cluster%clustersPerCategory == 0 {
			categoryCenter = drawUnitVector(&source, dimensions)
		}
		center := drawUnitVector(&source, dimensions)
		for i := range center {
			center[i] += 0.75 * categoryCenter[i]
		}
		normalizeVector(center)
		d.centers[cluster] = center
		// An odd stride visits distinct directions.
		first, stride := source.nextUint64(), source.nextUint64()|1
		for axis := range uint64(intrinsicDimensions) {
			d.bases[cluster][axis] = directions[(first+axis*stride)%directionCount]
		}
	}
	return d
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
		shares[i] = computeZipfShare(i*clustersPerCategory, (i+1)*clustersPerCategory, clusterCount)
	}
	return shares
}

func computeCluster(source stream) int {
	source = source.deriveStream(clusterLabel)
	return ComputeZipfRank(source.nextUniform(), clusterCount)
}

func (d *clusteredDataset) computeCategory(_ Listing, _ uint64, source stream) int {
	if other := source.deriveStream(categoryLabel); other.nextUniform() < miscategorizedShare {
		source = other
	}
	return computeCluster(source) / clustersPerCategory
}

func (d *clusteredDataset) fillEmbedding(embedding []float32, listing Listing, _ uint64, source stream) {
	cluster := computeCluster(source)
	revision := source.deriveStream(revisionLabel).deriveStream(uint64(listing.EmbeddingRevision))
	drift := driftPerGeneration * float32(min(listing.Generation, maxDriftGenerations))
	if revision.nextUniform() < duplicateShare {
		source = d.root.deriveStream(uint64(cluster)*stockEmbeddingCount + revision.nextUint64()%stockEmbeddingCount)
		revision, drift = source.deriveStream(revisionLabel), 0
	}
	d.fillPoint(embedding, cluster, source.deriveStream(coordinateLabel), revision, drift)
}

func (d *clusteredDataset) fillQuery(embedding []float32, _ uint64, source stream) {
	d.fillPoint(embedding, computeCluster(source), source.deriveStream(coordinateLabel), source.deriveStream(revisionLabel), 0)
}

// fillPoint writes a point of cluster. The position stream fixes most of it, so
// the revisions of one listing are near each other.
func (d *clusteredDataset) fillPoint(embedding []float32, cluster int, position, revision stream, drift float32) {
	var coordinates [intrinsicDimensions]float32
	for axis := range coordinates {
		const axisScale = clusterRadius / 4 // 4 is the square root of intrinsicDimensions.
		coordinates[axis] = axisScale * (0.8*position.nextNormal() + 0.6*revision.nextNormal())
	}
	coordinates[0] += drift

	// Each component of the noise is a signed byte, whose deviation is 74.
	noiseScale := float32(noiseLength / 74 / math.Sqrt(float64(d.dimensions)))
	var noiseBits uint64
	for i, center := range d.centers[cluster] {
		if i%8 == 0 {
			noiseBits = revision.nextUint64()
		}
		embedding[i] = center + noiseScale*float32(int8(noiseBits))
		noiseBits >>= 8
	}
	basis := &d.bases[cluster]
	for axis := 0; axis < intrinsicDimensions; axis += 4 {
		n := len(embedding)
		b0, b1, b2, b3 := basis[axis][:n], basis[axis+1][:n], basis[axis+2][:n], basis[axis+3][:n]
		c0, c1, c2, c3 := coordinates[axis], coordinates[axis+1], coordinates[axis+2], coordinates[axis+3]
		for i := range embedding {
			embedding[i] += c0*b0[i] + c1*b1[i] + c2*b2[i] + c3*b3[i]
		}
	}
	normalizeVector(embedding)
}
