// Package compatibility checks that this version reads the data directory and the
// backup that each release wrote. docs/internals/formats.md explains how to add a release.
package compatibility
