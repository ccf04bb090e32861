package main

import (
	"encoding/json"
	"math"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

// usage is a sample of the nodes' resource use.
type usage struct {
	time time.Time
	// cpuSeconds is the sum over the nodes, and peakRSSBytes the maximum.
	cpuSeconds   float64
	peakRSSBytes uint64
	loadAverage  float64
}

func sampleUsage(pids []string) (usage, error) {
	sample := usage{time: time.Now()}
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sample, err
	}
	for _, text := range pids {
		pid, err := strconv.Atoi(text)
		if err != nil {
			return sample, err
		}
		process, err := fileSystem.Proc(pid)
		if err != nil {
			return sample, err
		}
		stat, err := process.Stat()
		if err != nil {
			return sample, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return sample, err
		}
		sample.cpuSeconds += stat.CPUTime()
		sample.peakRSSBytes = max(sample.peakRSSBytes, status.VmHWM)
	}
	load, err := fileSystem.LoadAvg()
	if err != nil {
		return sample, err
	}
	sample.loadAverage = load.Load1
	return sample, nil
}

// printMeasurement prints the usage since start, and adds it to fields.
func printMeasurement(name string, pids []string, start usage, operationCount int, fields map[string]any) error {
	end, err := sampleUsage(pids)
	if err != nil {
		return err
	}
	roundTenth := func(value float64) float64 { return math.Round(10*value) / 10 }
	fields["measurement"], fields["operation_count"] = name, operationCount
	fields["seconds"] = roundTenth(end.time.Sub(start.time).Seconds())
	fields["cpu_us_per_operation"] = roundTenth(1e6 * (end.cpuSeconds - start.cpuSeconds) / float64(max(1, operationCount)))
	fields["peak_rss_mib"], fields["load_average"] = end.peakRSSBytes>>20, end.loadAverage
	return json.NewEncoder(os.Stdout).Encode(fields)
}
