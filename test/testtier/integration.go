//go:build integration && !long

package testtier

const selectedTier = integrationTier
