//go:build !race

package hnsw

const isRaceEnabled = false
