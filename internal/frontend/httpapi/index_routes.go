package httpapi

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const (
	indexPath     = "/v1/indexes/{field}"
	embeddingPath = "/v1/embeddings/{name}"
	expiryPath    = "/v1/expiry"
)

func parseAddIndex(e *exchange) (*lagboundv1.AddIndexRequest, error) {
	request, err := decodeBody(e, jsonapi.DecodeAddIndexRequest)
	if err == nil {
		request.Field, err = e.getID()
	}
	return request, err
}

func parseDropIndex(e *exchange) (*lagboundv1.DropIndexRequest, error) {
	request, err := parseEmpty[lagboundv1.DropIndexRequest](e)
	if err == nil {
		request.Field, err = e.getID()
	}
	return request, err
}

func parseAddEmbedding(e *exchange) (*lagboundv1.AddEmbeddingRequest, error) {
	request, err := decodeBody(e, jsonapi.DecodeAddEmbeddingRequest)
	if err == nil {
		request.Name, err = e.getID()
	}
	return request, err
}

func parseDropEmbedding(e *exchange) (*lagboundv1.DropEmbeddingRequest, error) {
	request, err := parseEmpty[lagboundv1.DropEmbeddingRequest](e)
	if err == nil {
		request.Name, err = e.getID()
	}
	return request, err
}
