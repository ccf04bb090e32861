package lagboundv1

// HasValues reports whether e holds an embedding, as opposed to a removal or an unread one.
func (e *Embedding) HasValues() bool { return len(e.GetValues()) > 0 && !IsUnreadEmbedding(e.Values) }

// CarriesNamedEmbedding reports whether o has a named embedding that is no removal. Such a put keeps the default
// embedding if it omits that.
func (o *Operation) CarriesNamedEmbedding() bool {
	for _, embedding := range o.GetEmbeddings() {
		if len(embedding.GetValues()) > 0 {
			return true
		}
	}
	return false
}

// MeasureEmbeddings returns the bytes of the names and values in embeddings.
func MeasureEmbeddings(embeddings map[string]*Embedding) (size int) {
	for name, embedding := range embeddings {
		size += len(name) + 4*len(embedding.GetValues())
	}
	return size
}

// DefaultEmbeddingName names the embedding that records and writes have in Embedding instead of Embeddings.
const DefaultEmbeddingName = "default"

// GetEmbeddingValues returns the embedding of r that is called name, or nil.
func (r *Record) GetEmbeddingValues(name string) []float32 {
	if name == DefaultEmbeddingName {
		return r.GetEmbedding()
	}
	return r.GetEmbeddings()[name].GetValues()
}

// KeepsOmittedEmbedding reports whether o keeps the default embedding because it has only named ones.
func (o *Operation) KeepsOmittedEmbedding() bool {
	return len(o.GetEmbedding()) == 0 && !o.GetClearEmbedding() && o.CarriesNamedEmbedding()
}
