package request

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"strconv"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/vector"
	"github.com/go-json-experiment/json/jsontext"
)

const float32Bytes = 4

// appendVector appends the vector.Vector of value, which is an array of numbers or the base64 of their little-endian float32.
func (r *reader) appendVector(buffer []byte, value jsontree.Value, field *schema.Field) []byte {
	var memory [api.MaxDimensions]float32
	numbers := memory[:field.Dimensions]
	if value.Kind() == jsontext.KindString {
		r.decodeBase64Numbers(numbers, value, field)
	} else {
		r.readNumbers(numbers, value, field)
	}
	if r.err != nil {
		return buffer
	}
	buffer, err := vector.AppendQuantized(buffer, numbers)
	if err != nil {
		r.rejectf(api.CodeInvalidValue, value, "%v", err)
	}
	return buffer
}

func (r *reader) readNumbers(numbers []float32, list jsontree.Value, field *schema.Field) {
	if !r.expectKind(list, jsontext.KindBeginArray, "an array of numbers, or a string with the base64 of little-endian float32") {
		return
	}
	if list.Len() != len(numbers) {
		r.failf(api.CodeInvalidValue, list, "has %d numbers, but field %q has %d dimensions", list.Len(), field.Name, field.Dimensions)
		return
	}
	for index, element := range list.Elements {
		if !r.expectKind(element, jsontext.KindNumber, "a number") {
			return
		}
		number, err := strconv.ParseFloat(string(element.Raw()), 32)
		if err != nil {
			r.rejectf(api.CodeInvalidValue, element, "expected a number in the range of float32")
		}
		numbers[index] = float32(number)
	}
}

func (r *reader) decodeBase64Numbers(numbers []float32, value jsontree.Value, field *schema.Field) {
	var memory [float32Bytes * api.MaxDimensions]byte
	decoded, err := base64.StdEncoding.AppendDecode(memory[:0], r.readString(value, api.MaxTextBytes))
	switch {
	case err != nil:
		r.rejectf(api.CodeInvalidValue, value, "expected an array of numbers, or standard base64 with padding: %v", err)
	case len(decoded) != float32Bytes*len(numbers):
		r.failf(api.CodeInvalidValue, value, "is the base64 of %d bytes, but field %q has %d dimensions, which take %d bytes as float32",
			len(decoded), field.Name, field.Dimensions, float32Bytes*len(numbers))
	default:
		for index := range numbers {
			numbers[index] = math.Float32frombits(binary.LittleEndian.Uint32(decoded[float32Bytes*index:]))
		}
	}
}

// readSimilarity follows every other key that names a field of the viewer or excludes ids. So a viewer's vector is the last of its lists.
func (p *QueryParser) readSimilarity(value jsontree.Value) {
	var name, weight, to, toViewer, toID, exact jsontree.Value
	p.requireOpFormat4(value, p.catalog)
	if !value.IsPresent() || !p.bindObject(value, required("field", &name), required("weight", &weight),
		optional("to", &to), optional("to_viewer", &toViewer), optional("to_id", &toID), optional("exact", &exact)) {
		return
	}
	id, fieldType := p.readField(name, p.collection)
	if fieldType != schema.TypeVector {
		p.rejectf(api.CodeInvalidValue, name, "expected a vector field, not a %s field", fieldType)
	}
	field, similarity := &p.collection.Fields[id], &p.query.Plan.Similarity
	*similarity = query.Similarity{Field: id, Dimensions: field.Dimensions, Weight: p.readNumber(weight), IsExact: p.readFlag(exact)}
	switch targetCount := countPresentValues(to, toViewer, toID); {
	case similarity.Weight <= 0 || similarity.Weight > api.MaxBoost:
		p.rejectf(api.CodeInvalidValue, weight, "expected a positive number up to %g", api.MaxBoost)
	case targetCount == 0:
		p.failf(api.CodeMissingKey, value, `requires one of "to", "to_viewer" and "to_id"`)
	case targetCount > 1:
		p.failf(api.CodeInvalidValue, value, `has more than one of "to", "to_viewer" and "to_id"`)
	case p.err != nil:
	case to.IsPresent():
		p.target = p.appendVector(p.target[:0], to, field)
		similarity.Target = p.target
	case toViewer.IsPresent():
		p.readViewerTarget(toViewer, field)
	default:
		p.query.TargetID = p.readID(toID)
		p.excludeID(p.query.TargetID)
	}
}

func (p *QueryParser) readViewerTarget(name jsontree.Value, itemField *schema.Field) {
	similarity := &p.query.Plan.Similarity
	similarity.FromViewer, similarity.ViewerList = true, p.readViewerField(name, schema.TypeVector)
	if p.err != nil {
		return
	}
	if field := &p.viewerCollection.Fields[p.query.Viewer.Fields[similarity.ViewerList]]; field.Dimensions != itemField.Dimensions {
		p.rejectf(api.CodeInvalidValue, name, "it has %d dimensions, but field %q has %d", field.Dimensions, itemField.Name, itemField.Dimensions)
	}
}

func (p *QueryParser) excludeID(id []byte) {
	plan, start := &p.query.Plan, len(p.keyLists)
	p.keys = append(p.keys[:0], p.hasher.ComputeKey(id))
	for _, key := range plan.ExcludedIDs.Elements() {
		p.keys = append(p.keys, key.Decode())
	}
	p.keyLists = query.AppendKeys(p.keyLists, p.keys)
	plan.ExcludedIDs = p.keyLists[start:]
}

func countPresentValues(values ...jsontree.Value) (count int) {
	for _, value := range values {
		if value.IsPresent() {
			count++
		}
	}
	return count
}
