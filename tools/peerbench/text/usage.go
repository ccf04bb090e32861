package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// usage is what the server has used up to one moment.
type usage struct {
	time                     time.Time
	cpuSeconds, writtenBytes float64
}

// readNumber returns the number that follows key in a file, or 0.
func readNumber(path, key string) (value float64) {
	data, _ := os.ReadFile(path)
	_, text, _ := strings.Cut(string(data), key)
	_, _ = fmt.Sscan(text, &value)
	return value
}

// sampleUsage leaves out the time of a JVM's compiler threads.
func sampleUsage() usage {
	const ticksPerSecond = 100
	root := "/proc/" + *pid
	sample := usage{
		time: time.Now(), writtenBytes: readNumber(root+"/io", "\nwrite_bytes:") - readNumber(root+"/io", "cancelled_write_bytes:"),
	}
	data, err := os.ReadFile(root + "/stat")
	checkError(err)
	var userTicks, systemTicks float64
	_, err = fmt.Sscan(strings.Join(strings.Fields(string(data))[13:15], " "), &userTicks, &systemTicks)
	checkError(err)
	sample.cpuSeconds = (userTicks + systemTicks) / ticksPerSecond
	threads, _ := filepath.Glob(root + "/task/*")
	for _, thread := range threads {
		if name, _ := os.ReadFile(thread + "/comm"); bytes.Contains(name, []byte("Compiler")) {
			sample.cpuSeconds -= readNumber(thread+"/schedstat", "") / 1e9
		}
	}
	return sample
}

// measureCores returns the mean number of cores that the server uses in the next duration.
func measureCores(duration time.Duration) float64 {
	start := sampleUsage()
	time.Sleep(duration)
	end := sampleUsage()
	return (end.cpuSeconds - start.cpuSeconds) / end.time.Sub(start.time).Seconds()
}

// printMeasurement prints the use since start for each of count operations, without that of backgroundCores.
func printMeasurement(name string, start usage, count int, backgroundCores float64, details string) {
	end := sampleUsage()
	seconds := end.time.Sub(start.time).Seconds()
	fmt.Printf("%s\t%s\tcpu_us=%.1f\tper_second=%.0f\twritten_bytes=%.0f\trss_mib=%.0f\tload_average=%.0f\t%s\n",
		*systemName, name, 1e6*(end.cpuSeconds-start.cpuSeconds-backgroundCores*seconds)/float64(count), float64(count)/seconds,
		(end.writtenBytes-start.writtenBytes)/float64(count), readNumber("/proc/"+*pid+"/status", "VmRSS:")/1024,
		readNumber("/proc/loadavg", ""), details)
}
