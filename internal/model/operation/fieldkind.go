package operation

import "github.com/feeddb/feeddb/internal/model/schema"

// AppliesTo reports whether a change of this kind is valid for field.
func (k Kind) AppliesTo(field *schema.Field) bool {
	switch k {
	case KindSet:
		return field.Type != schema.TypeCounter && !field.Type.HasSetRecord()
	case KindAdd, KindRemove:
		return field.Type.HasSetRecord()
	case KindIncrement:
		return field.Type == schema.TypeCounter && !field.IsDecayed()
	case KindDecayedIncrement, KindDecayedSum:
		return field.IsDecayed()
	default:
		return field.Type == schema.TypeCounter
	}
}
