package request

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Projection holds with_fields and with_payload.
type Projection struct {
	// fields applies only with hasFields.
	fields                  record.FieldSet
	hasFields, omitsPayload bool
}

// parseProjection returns nil if the request returns whole records.
func parseProjection(
	schema *record.Schema, withFields *lagboundv1.KeywordList, withPayload *bool,
) (projection *Projection, _ error) {
	omitsPayload := withPayload != nil && !*withPayload
	if withFields != nil || omitsPayload {
		projection = &Projection{hasFields: withFields != nil, omitsPayload: omitsPayload}
	}
	for _, name := range withFields.GetKeywords() {
		field, err := findField(schema, "with_fields", name)
		if err != nil {
			return nil, err
		}
		projection.fields |= record.NewFieldSet(field.ID)
	}
	return projection, nil
}

// OmitsPayload reports whether ProjectRecord replaces the payload. p may be nil.
func (p *Projection) OmitsPayload() bool { return p != nil && p.omitsPayload }

// ProjectRecord returns base without the other fields, and with lagboundv1.UnreadPayload if the payload is omitted.
func (p *Projection) ProjectRecord(base record.Record) record.Record {
	if p.omitsPayload {
		base.Payload = []byte(lagboundv1.UnreadPayload)
	}
	if !p.hasFields {
		return base
	}
	var parts record.Parts
	for id, value := range base.Parts.All() {
		if id == record.TextPart {
			value = p.selectFields(value)
		}
		parts = parts.Append(id, value)
	}
	base.Fields, base.Parts = p.selectFields(base.Fields), parts
	return base
}

func (p *Projection) selectFields(fields record.Fields) (selected record.Fields) {
	for id, value := range fields.All() {
		if p.fields.Contains(id) {
			selected = selected.Append(id, value)
		}
	}
	return selected
}

// MarkMessage adds lagboundv1.PartialKey to the message of a projected record. p may be nil.
func (p *Projection) MarkMessage(message *lagboundv1.Record) {
	if p == nil || !p.hasFields {
		return
	}
	if message.Fields == nil {
		message.Fields = map[string]*lagboundv1.Value{}
	}
	message.Fields[lagboundv1.PartialKey] = fieldtype.NewBool(true)
}
