package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

func printRow(cells ...string) { fmt.Printf("| %s |\n", strings.Join(cells, " | ")) }

func printHeader(cells ...string) {
	fmt.Println()
	printRow(cells...)
	fmt.Println(strings.Repeat("|---", len(cells)) + "|")
}

// formatNumber keeps three significant digits.
func formatNumber(value float64) string {
	rounded, _ := strconv.ParseFloat(fmt.Sprintf("%.3g", value), 64) // The text is a number.
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}

// formatSamples returns the median and the range.
func formatSamples(samples []float64) string {
	sorted := slices.Sorted(slices.Values(samples))
	median := formatNumber(sorted[len(sorted)/2])
	if len(sorted) == 1 {
		return median
	}
	return fmt.Sprintf("%s (%s-%s)", median, formatNumber(sorted[0]), formatNumber(sorted[len(sorted)-1]))
}
