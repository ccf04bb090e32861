// Package simulation builds the command simulate with a seeded Go runtime, and runs it for a range of seeds.
package simulation
