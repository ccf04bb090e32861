//go:build simulation

// Command simulate runs one seed of the simulation, and prints its log.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime/pprof"

	"github.com/lagbound/lagbound/test/simulation/scenario"
)

func main() {
	seed := flag.Uint64("seed", 1, "the seed")
	profilePath := flag.String("cpuprofile", "", "the file for a CPU profile")
	flag.Parse()
	if err := runSeed(*seed, *profilePath); err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
}

func runSeed(seed uint64, profilePath string) error {
	if profilePath != "" {
		profile, err := os.Create(profilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return scenario.Run(seed, os.Stdout)
}
