package coordinator

import (
	"encoding/json"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/control/purge"
)

// formatFilter returns valid conditions in the JSON form of the HTTP API.
func formatFilter(conditions map[string]*lagboundv1.Condition) (string, error) {
	filter := &lagboundv1.Filter{Conditions: conditions}
	// The wire form is never four times as long as the text, so this only saves the memory of a useless conversion.
	if proto.Size(filter) > 4*purge.MaxFilterJSONBytes {
		return "", nil
	}
	text, err := json.Marshal(convertFilterPart(filter.ProtoReflect()))
	return string(text), err
}

// convertFilterPart returns a Filter, or a message inside one, as a value for json.Marshal.
func convertFilterPart(message protoreflect.Message) any {
	if value, isValue := message.Interface().(*lagboundv1.Value); isValue {
		return json.RawMessage(fieldtype.AppendJSON(nil, value))
	}
	if circle, isCircle := message.Interface().(*lagboundv1.Circle); isCircle {
		return map[string]float64{"lat": circle.Lat, "lon": circle.Lon, "radius_meters": circle.RadiusMeters}
	}
	members := map[string]any{}
	if filter, isFilter := message.Interface().(*lagboundv1.Filter); isFilter {
		for name, condition := range filter.GetConditions() {
			members[name] = convertFilterPart(condition.ProtoReflect())
		}
		delete(members, lagboundv1.ReleaseKey)
		return members
	}
	// In JSON, a list, an equality and a disjunction are written as their only field.
	var lastMember any = []any{}
	for field, value := range message.Range {
		lastMember = convertFilterValue(value)
		members[string(field.Name())] = lastMember
	}
	condition, isCondition := message.Interface().(*lagboundv1.Condition)
	if isCondition && (len(members) > 1 || condition.GetEq() == nil && len(condition.GetAnyOf()) == 0) {
		return members
	}
	return lastMember
}

func convertFilterValue(value protoreflect.Value) any {
	switch value := value.Interface().(type) {
	case protoreflect.Message:
		return convertFilterPart(value)
	case protoreflect.List:
		elements := make([]any, value.Len())
		for i := range elements {
			elements[i] = convertFilterValue(value.Get(i))
		}
		return elements
	default:
		return value
	}
}
