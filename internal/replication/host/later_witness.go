package host

import (
	"context"
	"fmt"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// NewCompareStampRequest returns the stamp that this node, which is at address, has last witnessed of recipient.
func (h *Host) NewCompareStampRequest(recipient transport.NodeID, address string) *peerpb.CompareStampRequest {
	return &peerpb.CompareStampRequest{
		Recipient: uint64(recipient), Witnessed: encodeStamp(h.log.GetWitnessedStamp(uint64(recipient))),
		Witness: uint64(h.config.Transport.NodeID()), WitnessAddress: address,
	}
}

func (s confirmationService) CompareStamp(
	_ context.Context, request *peerpb.CompareStampRequest,
) (*peerpb.CompareStampResponse, error) {
	h, witness := s.host, transport.NodeID(request.GetWitness())
	if recipient := transport.NodeID(request.GetRecipient()); !h.isSelf(recipient) {
		return nil, fmt.Errorf("recipient is %s, expected %s", recipient, h.config.Transport.NodeID())
	}
	if h.IsBanned(witness) || !request.GetIsUndone() && h.log.ContainsStamp(decodeStamp(request.GetWitnessed())) {
		return &peerpb.CompareStampResponse{}, nil
	}
	// It is read first, because a waiver may end the confirmation during the report.
	isPending := h.confirmation.isPending.Load()
	hasStopped := h.reportLaterWitness(witness, request.GetWitnessAddress())
	return &peerpb.CompareStampResponse{HasStopped: hasStopped, IsUnconfirmed: isPending}, nil
}

func (h *Host) reportLaterWitness(witness transport.NodeID, address string) (hasStopped bool) {
	return h.config.OnLaterWitness != nil && h.config.OnLaterWitness(witness, address)
}
