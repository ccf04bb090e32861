package httpapi

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const (
	indexPath  = "/v1/indexes/{field}"
	expiryPath = "/v1/expiry"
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
