package workload

import (
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// FashionMNISTDirectory is where Debian's dataset-fashion-mnist installs its files.
	FashionMNISTDirectory = "/usr/share/datasets/fashion-mnist"
	// FashionMNISTRecordCount is the number of training images.
	FashionMNISTRecordCount = 60_000
	// FashionMNISTDimensions is the number of pixels of an image.
	FashionMNISTDimensions = 28 * 28

	fashionLabelCount = 10
	maxIDXFileBytes   = 64 << 20
	idxUnsignedByte   = 0x0800
)

// fashionDataset stores the training images, with their labels as categories,
// and searches for the test images.
type fashionDataset struct {
	images, labels, queries []byte
}

// LoadFashionMNIST reads the gzip-compressed IDX files in directory.
func LoadFashionMNIST(directory string) (Dataset, error) {
	var d fashionDataset
	var err error
	if d.images, err = readIDXFile(filepath.Join(directory, "train-images-idx3-ubyte.gz"), 3,
		FashionMNISTDimensions); err != nil {
		return nil, err
	}
	if d.queries, err = readIDXFile(filepath.Join(directory, "t10k-images-idx3-ubyte.gz"), 3,
		FashionMNISTDimensions); err != nil {
		return nil, err
	}
	if d.labels, err = readIDXFile(filepath.Join(directory, "train-labels-idx1-ubyte.gz"), 1, 1); err != nil {
		return nil, err
	}
	if imageCount := len(d.images) / FashionMNISTDimensions; len(d.labels) != imageCount ||
		slices.Max(d.labels) >= fashionLabelCount {
		return nil, fmt.Errorf("%s has %d labels up to %d; expected %d labels below %d",
			directory, len(d.labels), slices.Max(d.labels), imageCount, fashionLabelCount)
	}
	return &d, nil
}

// readIDXFile returns the values of a non-empty byte array with axisCount axes.
func readIDXFile(path string, axisCount, itemBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read Fashion-MNIST (Debian package dataset-fashion-mnist): %w", err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	data, err := io.ReadAll(io.LimitReader(reader, maxIDXFileBytes))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	headerBytes := 4 + 4*axisCount
	if len(data) <= headerBytes || int(binary.BigEndian.Uint32(data)) != idxUnsignedByte+axisCount {
		return nil, fmt.Errorf("%s is not a non-empty IDX file of bytes with %d axes", path, axisCount)
	}
	if expectedBytes := int(binary.BigEndian.Uint32(data[4:])) * itemBytes; len(data)-headerBytes != expectedBytes {
		return nil, fmt.Errorf("%s has %d bytes of values; expected %d", path, len(data)-headerBytes, expectedBytes)
	}
	return data[headerBytes:], nil
}

func (d *fashionDataset) GetDimensions() int { return FashionMNISTDimensions }

func (d *fashionDataset) getCategoryShares() []float64 {
	return slices.Repeat([]float64{1.0 / fashionLabelCount}, fashionLabelCount)
}

// selectImage gives the initial listings consecutive images, and every later
// generation or revision a random one.
func (d *fashionDataset) selectImage(generation uint32, revision uint16, number uint64, source stream) int {
	if generation > 0 || revision > 0 {
		number = uint64(source.deriveStream(revisionLabel).deriveStream(uint64(revision)))
	}
	return int(number % uint64(len(d.labels)))
}

func (d *fashionDataset) computeCategory(listing Listing, number uint64, source stream) int {
	return int(d.labels[d.selectImage(listing.Generation, 0, number, source)])
}

func (d *fashionDataset) fillEmbedding(embedding []float32, listing Listing, number uint64, source stream) {
	fillPixels(embedding, d.images, d.selectImage(listing.Generation, listing.EmbeddingRevision, number, source))
}

func (d *fashionDataset) fillQuery(embedding []float32, index uint64, _ stream) {
	fillPixels(embedding, d.queries, int(index%uint64(len(d.queries)/FashionMNISTDimensions)))
}

// computeQueryCategory returns the label of the nearest among the first training images.
func (d *fashionDataset) computeQueryCategory(index uint64, source stream) int {
	const sampleSize = 256
	query, image := make([]float32, FashionMNISTDimensions), make([]float32, FashionMNISTDimensions)
	d.fillQuery(query, index, source)
	distances := make([]float32, min(sampleSize, len(d.labels)))
	for i := range distances {
		fillPixels(image, d.images, i)
		distances[i] = vector.ComputeDistance(vector.L2, query, image)
	}
	return int(d.labels[slices.Index(distances, slices.Min(distances))])
}

func (d *fashionDataset) isLargestSellerSpecialized() bool { return false }

func fillPixels(embedding []float32, images []byte, index int) {
	for i, pixel := range images[index*FashionMNISTDimensions:][:FashionMNISTDimensions] {
		embedding[i] = float32(pixel)
	}
}
