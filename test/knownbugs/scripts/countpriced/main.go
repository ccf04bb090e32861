// Command countpriced counts the records that have a price other than 5, through a plain gRPC stub.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

func main() {
	connection, err := grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		log.Fatal(err)
	}
	condition := client.NotIn(5)
	condition.Exists = new(true)
	response, err := lagboundv1.NewLagboundClient(connection).Count(context.Background(), &lagboundv1.CountRequest{
		Filter: client.Filter{"price": condition}, Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(response.GetCount())
}
