package main

import (
	"context"
	"fmt"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// Enumeration values of the weaviate.v1 API.
const (
	consistencyOne, consistencyQuorum     = 1, 2
	operatorLessThan, operatorContainsAny = 5, 12
)

const uuidLength = 36

func formatUUID(identity workload.Identity) string {
	return fmt.Sprintf("%08x-0000-4000-8000-%012x", identity.Slot, identity.Generation)
}

func parseUUID(text string) (workload.Identity, error) {
	if len(text) == uuidLength {
		slot, slotError := strconv.ParseUint(text[:8], 16, 32)
		generation, generationError := strconv.ParseUint(text[24:], 16, 32)
		if slotError == nil && generationError == nil {
			return workload.Identity{Slot: uint32(slot), Generation: uint32(generation)}, nil
		}
	}
	return workload.Identity{}, fmt.Errorf("a search returned id %q; expected the UUID of a generated listing", text)
}

// callNextNode sends requests to the nodes in rotation.
func (w *weaviateSystem) callNextNode(ctx context.Context, method string, request message) (message, error) {
	connection := w.connections[w.requestCount.Add(1)%uint64(len(w.connections))]
	return invokeMethod(ctx, connection, "/weaviate.v1.Weaviate/"+method, request)
}

func (w *weaviateSystem) encodeObject(listing workload.Listing) (message, error) {
	fields := w.generator.ComputeFields(listing)
	values, err := proto.Marshal(&structpb.Struct{Fields: map[string]*structpb.Value{
		workload.SellerField:    structpb.NewStringValue(fields.Seller),
		workload.CategoryField:  structpb.NewStringValue(fields.Category),
		workload.PriceField:     structpb.NewNumberValue(float64(fields.Price)),
		workload.ExpiresAtField: structpb.NewNumberValue(float64(fields.ExpiresAt)),
	}})
	const uuidField, propertiesField, collectionField, vectorField, valuesField = 1, 3, 4, 6, 1
	return message{}.appendString(uuidField, formatUUID(listing.Identity)).
		appendBytes(propertiesField, message{}.appendBytes(valuesField, values)).
		appendString(collectionField, collectionName).
		appendBytes(vectorField, encodeEmbedding(w.generator.ComputeEmbedding(listing))), err
}

// writeBatch sends creates and edits as one batch of upserts, since the API has
// no batched patch, and then the deletes. An id is never created after its delete.
// Weaviate reports no versions, so the results have synthetic ones.
func (w *weaviateSystem) writeBatch(ctx context.Context, batch *model.Batch) ([]*operationResult, error) {
	const objectsField, consistencyField, errorsField, errorTextField, textValuesField = 1, 2, 2, 2, 1
	var upserts, deletedIDs message
	var results []*operationResult
	var deleteCount uint64
	for _, change := range batch.Changes {
		results = append(results, &operationResult{Version: w.version.Add(1), Found: change.Kind != workload.Create})
		if change.Kind == workload.Delete {
			deletedIDs = deletedIDs.appendString(textValuesField, formatUUID(change.Listing.Identity))
			deleteCount++
			continue
		}
		object, err := w.encodeObject(change.Listing)
		if err != nil {
			return nil, err
		}
		upserts = upserts.appendBytes(objectsField, object)
	}
	if len(upserts) > 0 {
		reply, err := w.callNextNode(ctx, "BatchObjects", upserts.appendVarint(consistencyField, consistencyQuorum))
		if err != nil {
			return nil, err
		}
		if failures := reply.listValues(errorsField); len(failures) > 0 {
			return nil, fmt.Errorf("%d upserts failed: %s", len(failures), failures[0].getValue(errorTextField))
		}
	}
	if deleteCount == 0 {
		return results, nil
	}
	const textArrayField = 9
	deletedCount, err := w.deleteMatches(ctx, buildFilter("_id", operatorContainsAny).appendBytes(textArrayField, deletedIDs))
	if err == nil && deletedCount != deleteCount {
		err = fmt.Errorf("a batch deleted %d objects; expected %d", deletedCount, deleteCount)
	}
	return results, err
}

// buildFilter returns a filter to which the caller appends the operand.
func buildFilter(property string, operator uint64) message {
	const operatorField, targetField, propertyField = 1, 20, 1
	return message{}.appendVarint(operatorField, operator).appendBytes(targetField, message{}.appendString(propertyField, property))
}

func (w *weaviateSystem) deleteMatches(ctx context.Context, filter message) (deletedCount uint64, err error) {
	const collectionField, filterField, consistencyField, failedField, successfulField = 1, 2, 5, 2, 4
	reply, err := w.callNextNode(ctx, "BatchDelete",
		message{}.appendString(collectionField, collectionName).appendBytes(filterField, filter).appendVarint(consistencyField, consistencyQuorum))
	if failedCount := reply.getVarint(failedField); failedCount > 0 {
		err = fmt.Errorf("%d deletes failed; expected 0", failedCount)
	}
	return reply.getVarint(successfulField), err
}

// purgeExpired repeats the delete, because one call is limited to QUERY_MAXIMUM_RESULTS objects.
func (w *weaviateSystem) purgeExpired(ctx context.Context, cutoff int64) error {
	const integerField = 5
	filter := buildFilter(workload.ExpiresAtField, operatorLessThan).appendVarint(integerField, uint64(cutoff))
	for {
		if deletedCount, err := w.deleteMatches(ctx, filter); err != nil || deletedCount == 0 {
			return err
		}
	}
}

func (w *weaviateSystem) searchNearest(ctx context.Context, query []float32, withFields bool) ([]workload.Identity, error) {
	const (
		collectionField, consistencyField, propertiesField, metadataField = 1, 11, 20, 21
		limitField, nearVectorField, usesCurrentAPIField                  = 30, 43, 102
		allPropertiesField, uuidField, distanceField, vectorField         = 11, 1, 5, 4
		resultsField, resultMetadataField, resultIDField                  = 2, 2, 1
	)
	var properties message
	if withFields {
		properties = properties.appendVarint(allPropertiesField, 1)
	}
	reply, err := w.callNextNode(ctx, "Search", message{}.appendString(collectionField, collectionName).
		appendVarint(consistencyField, consistencyOne).appendBytes(propertiesField, properties).
		appendBytes(metadataField, message{}.appendVarint(uuidField, 1).appendVarint(distanceField, 1)).
		appendVarint(limitField, resultCount).appendVarint(usesCurrentAPIField, 1).
		appendBytes(nearVectorField, message{}.appendBytes(vectorField, encodeEmbedding(query))))
	var identities []workload.Identity
	for _, result := range reply.listValues(resultsField) {
		identity, err := parseUUID(string(result.getValue(resultMetadataField).getValue(resultIDField)))
		if err != nil {
			return nil, err
		}
		identities = append(identities, identity)
	}
	return identities, err
}

func (w *weaviateSystem) countRecords(ctx context.Context) (int64, error) {
	const collectionField, includeCountField, singleResultField, countField = 1, 20, 2, 1
	reply, err := w.callNextNode(ctx, "Aggregate", message{}.appendString(collectionField, collectionName).appendVarint(includeCountField, 1))
	return int64(reply.getValue(singleResultField).getVarint(countField)), err
}
