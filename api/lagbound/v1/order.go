package lagboundv1

// AddOrderKey makes key the OrderBy of r or, if r has one, the last element of ThenBy.
func (r *QueryRequest) AddOrderKey(key *OrderBy) {
	if r.OrderBy == nil {
		r.OrderBy = key
	} else {
		r.ThenBy = append(r.ThenBy, key)
	}
}
