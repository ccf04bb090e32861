package client_test

import (
	"context"
	"fmt"
	"log"
	"sync/atomic"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// The examples run against a cluster like that of `lagbound dev --dimensions 2`.
func Example() {
	ctx := context.Background()
	store, err := client.New(client.Config{Endpoints: getEndpoints()})
	if err != nil {
		log.Panic(err)
	}
	defer store.Close()

	_, err = store.Put(ctx, &lagboundv1.PutRequest{
		Id:        "m4821",
		Fields:    client.Fields{"category": client.Keyword("shoes"), "price": client.Int64(4200)},
		Embedding: []float32{0.12, -0.03},
		Payload:   `{"title":"Trail runners, size 42"}`,
	})
	if err != nil {
		log.Panic(err)
	}

	found, err := store.Search(ctx, &lagboundv1.SearchRequest{
		Embedding:   []float32{0.1, 0},
		Filter:      client.Filter{"category": client.In("shoes", "boots"), "price": client.InRange(1000, 5000)},
		Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
	})
	if err != nil {
		log.Panic(err)
	}
	for _, record := range found.Records {
		fmt.Println(record.Id, record.Payload)
	}
	// Output: m4821 {"title":"Trail runners, size 42"}
}

// IfVersion turns a patch into a compare-and-swap.
func ExampleClient_Patch() {
	ctx := context.Background()
	store, err := client.New(client.Config{Endpoints: getEndpoints()})
	if err != nil {
		log.Panic(err)
	}
	defer store.Close()

	created, err := store.Put(ctx, &lagboundv1.PutRequest{Id: "m7", Fields: client.Fields{"price": client.Int64(900)}})
	if err != nil {
		log.Panic(err)
	}
	for _, price := range []int64{800, 700} {
		_, err := store.Patch(ctx, &lagboundv1.PatchRequest{
			Id: "m7", IfVersion: &created.Version, Fields: client.Fields{"price": client.Int64(price)},
		})
		switch {
		case err == nil:
			fmt.Println("repriced to", price)
		case client.GetCode(err) == client.VersionConflict:
			fmt.Println("changed meanwhile, not repriced to", price)
		default:
			log.Panic(err)
		}
	}
	// Output:
	// repriced to 800
	// changed meanwhile, not repriced to 700
}

// Write takes any number of operations, and each has its own result.
func ExampleClient_Write() {
	store, err := client.New(client.Config{Endpoints: getEndpoints()})
	if err != nil {
		log.Panic(err)
	}
	defer store.Close()

	response, err := store.Write(context.Background(), &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{
		{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "m8", Payload: `"a bicycle"`},
		{Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: "absent", Payload: `"a lamp"`},
	}})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(client.GetResultError(response.Results[0]))
	fmt.Println(client.GetCode(client.GetResultError(response.Results[1])) == client.NotFound)
	// Output:
	// <nil>
	// true
}

func ExampleBatcher() {
	ctx := context.Background()
	store, err := client.New(client.Config{Endpoints: getEndpoints()})
	if err != nil {
		log.Panic(err)
	}
	defer store.Close()
	batcher, err := store.NewBatcher(client.BatcherConfig{})
	if err != nil {
		log.Panic(err)
	}

	var storedCount atomic.Int64
	countResult := func(result *lagboundv1.OperationResult) {
		if err := client.GetResultError(result); err != nil {
			log.Print(err)
			return
		}
		storedCount.Add(1)
	}
	for i := range 2500 {
		operation := &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("bulk", i),
			Fields: client.Fields{"seller": client.Keyword("s77")},
		}
		if err := batcher.Submit(ctx, operation, countResult); err != nil {
			log.Panic(err)
		}
	}
	if err := batcher.Flush(ctx); err != nil {
		log.Panic(err)
	}
	fmt.Println(storedCount.Load())
	// Output: 2500
}
