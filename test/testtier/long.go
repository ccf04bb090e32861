//go:build long

package testtier

const selectedTier = longTier
