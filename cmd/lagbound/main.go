// Command lagbound runs a node or a local cluster, and is a client of both.
package main

import (
	"os"

	"github.com/lagbound/lagbound/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr)) }
