//go:build simulation

// Command simulate runs one seed of the simulation, and prints its log.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"

	"github.com/lagbound/lagbound/test/simulation/scenario"
)

func main() {
	seed := flag.Uint64("seed", 1, "the seed")
	profileName := flag.String("profile", "", fmt.Sprintf("narrows the draws to one of %q", scenario.ListProfiles()))
	cpuProfilePath := flag.String("cpuprofile", "", "the file for a CPU profile")
	heapSeed := flag.Uint64("heap-seed", 0, "selects the addresses of objects, which must not change the log")
	flag.Parse()
	if err := runSeed(*seed, *heapSeed, *profileName, *cpuProfilePath); err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
}

func runSeed(seed, heapSeed uint64, profileName, cpuProfilePath string) error {
	defer runtime.KeepAlive(fragmentHeap(heapSeed))
	if cpuProfilePath != "" {
		profile, err := os.Create(cpuProfilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return scenario.Run(seed, profileName, os.Stdout)
}

// fragmentHeap leaves free slots and pages between the returned objects.
func fragmentHeap(seed uint64) [][]*byte {
	random := rand.New(rand.NewPCG(seed, 0))
	objects := make([][]*byte, 5000)
	for range 15_000 {
		objects[random.IntN(len(objects))] = make([]*byte, 1+random.IntN(1<<random.IntN(12)))
	}
	runtime.GC()
	return objects
}
