// Command putonce puts each id in its arguments once, with a client that has DisableRetries.
package main

import (
	"context"
	"flag"
	"log"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

func main() {
	endpoint := flag.String("endpoint", "", "gRPC address")
	flag.Parse()
	store, err := client.New(client.Config{Endpoints: []string{*endpoint}, DisableRetries: true, DisableRouting: true})
	if err != nil {
		log.Fatal(err)
	}
	for _, id := range flag.Args() {
		if _, err := store.Put(context.Background(), &lagboundv1.PutRequest{Id: id}); err != nil {
			log.Fatal(err)
		}
	}
}
