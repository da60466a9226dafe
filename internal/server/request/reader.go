// Package request validates the JSON bodies of the HTTP interface against a catalog and
// translates them to query plans and encoded operations. It performs no I/O.
package request

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/go-json-experiment/json/jsontext"
)

// maxQuotedBytes bounds the part of a value that an error message repeats.
const maxQuotedBytes = 80

// reader converts JSON values to Go values. It keeps the first error, and a failed
// conversion returns a zero value, so callers check err only where they depend on a result.
type reader struct {
	malformedAt jsontext.Pointer // The value at which parseBody failed, if any.
	document    jsontree.Document
	root        jsontree.Value // Paths in error messages start here.
	opIndex     int            // The index of root in "ops", or -1 if root is the body.
	err         *api.Error
}

// parseBody resets the reader, and reports whether body is valid JSON.
func (r *reader) parseBody(body []byte) bool {
	root, err := r.document.Parse(body, api.MaxNestingDepth)
	r.root, r.opIndex, r.err = root, -1, nil
	if errors.Is(err, jsontree.ErrTooDeep) {
		r.err = api.Errorf(api.CodeLimitExceeded, "the body's %v", err)
	} else if err != nil {
		r.err = api.Errorf(api.CodeInvalidJSON, "the body is not valid JSON: %v", err)
	}
	r.malformedAt = ""
	if invalid, isInValue := errors.AsType[*jsontree.ValueError](err); isInValue {
		r.malformedAt = invalid.Pointer
	}
	return err == nil
}

// failf records an error whose message starts with the path of value.
func (r *reader) failf(code api.Code, value jsontree.Value, format string, arguments ...any) {
	if r.err != nil {
		return
	}
	path := r.root.FormatPath(value)
	if r.opIndex >= 0 {
		path = fmt.Sprintf("ops[%d]%s", r.opIndex, path)
	} else if path == "" {
		path = "the body"
	}
	r.err = api.Errorf(code, "%s %s", strings.TrimPrefix(path, "."), fmt.Sprintf(format, arguments...))
}

// rejectf records an error of the form "PATH is VALUE; EXPLANATION".
func (r *reader) rejectf(code api.Code, value jsontree.Value, format string, arguments ...any) {
	if r.err != nil {
		return
	}
	raw := value.Raw()
	quoted := string(raw[:min(len(raw), maxQuotedBytes)])
	if len(raw) > maxQuotedBytes {
		quoted = strings.ToValidUTF8(quoted, "") + "..."
	}
	r.failf(code, value, "is %s; %s", quoted, fmt.Sprintf(format, arguments...))
}

// expectKind reports whether value has the given kind and no error is recorded.
func (r *reader) expectKind(value jsontree.Value, kind jsontext.Kind, description string) bool {
	if r.err == nil && value.Kind() != kind {
		r.rejectf(api.CodeInvalidValue, value, "expected %s", description)
	}
	return r.err == nil
}

// binding names a key of an object and the variable that receives its value.
type binding struct {
	key      string
	target   *jsontree.Value
	required bool
}

func optional(key string, target *jsontree.Value) binding { return binding{key, target, false} }
func required(key string, target *jsontree.Value) binding { return binding{key, target, true} }

// bindObject assigns the members of object to bindings, and reports whether no error is recorded.
func (r *reader) bindObject(object jsontree.Value, bindings ...binding) bool {
	if object.Kind() != jsontext.KindBeginObject || r.err != nil {
		return r.expectKind(object, jsontext.KindBeginObject, "an object")
	}
	for cursor, index := object.OpenMembers(), 0; cursor.HasMember(); cursor.Advance() {
		key := cursor.Key().GetPlainText()
		if key == nil {
			key = cursor.Key().Text()
		}
		if index = findBinding(bindings, key, index); index < 0 {
			r.failf(api.CodeUnknownField, cursor.Value(), "is an unknown key; expected one of %s", formatKeys(bindings))
			return false
		}
		*bindings[index].target = cursor.Value()
		index++
	}
	for index := range bindings {
		if bindings[index].required && !bindings[index].target.IsPresent() {
			r.failf(api.CodeMissingKey, object, "lacks the required key %q", formatKeys(bindings[index:index+1]))
		}
	}
	return r.err == nil
}

// findBinding returns the index of key, or -1. It starts at the index expected, since most requests have their keys in the order of bindings.
func findBinding(bindings []binding, key []byte, expected int) int {
	for index := expected; index < len(bindings); index++ {
		if bindings[index].key == string(key) {
			return index
		}
	}
	for index := range bindings[:expected] {
		if bindings[index].key == string(key) {
			return index
		}
	}
	return -1
}

// formatKeys copies the keys, so that bindings and their targets do not escape to the heap.
func formatKeys(bindings []binding) string {
	var keys []byte
	for _, binding := range bindings {
		keys = append(append(keys, ", "...), binding.key...)
	}
	return string(keys[len(", "):])
}

// hasMembers reports whether an optional object is present and may be iterated.
func (r *reader) hasMembers(value jsontree.Value) bool {
	return value != jsontree.Value{} && r.isPresentObject(value) // The first test is inlined.
}

func (r *reader) isPresentObject(value jsontree.Value) bool {
	return value.IsPresent() && r.expectKind(value, jsontext.KindBeginObject, "an object")
}

// hasElements reports whether an optional array is present and may be iterated.
func (r *reader) hasElements(value jsontree.Value, maxLength int) bool {
	if kind := value.Kind(); kind != jsontext.KindBeginArray {
		return kind != jsontext.KindNull && r.expectKind(value, jsontext.KindBeginArray, "an array")
	}
	if length := value.Len(); length > maxLength {
		r.failf(api.CodeLimitExceeded, value, "has %d elements; the limit is %d", length, maxLength)
	}
	return r.err == nil
}

func (r *reader) readString(value jsontree.Value, maxBytes int) []byte {
	if text := value.GetPlainText(); text != nil && len(text) <= maxBytes && r.err == nil {
		return text
	}
	if !r.expectKind(value, jsontext.KindString, "a string") {
		return nil
	}
	text := value.Text()
	r.checkSize(value, len(text), maxBytes)
	return text
}

func (r *reader) checkSize(value jsontree.Value, size, maxBytes int) {
	if size > maxBytes {
		r.rejectf(api.CodeLimitExceeded, value, "its %d bytes exceed the limit of %d", size, maxBytes)
	}
}

func (r *reader) readKeyword(value jsontree.Value) []byte {
	return r.readString(value, api.MaxKeywordBytes)
}

func (r *reader) readID(value jsontree.Value) []byte {
	id := r.readString(value, api.MaxIDBytes)
	if len(id) == 0 {
		r.rejectf(api.CodeInvalidValue, value, "an id must not be empty")
	}
	return id
}

func (r *reader) readBoolean(value jsontree.Value) bool {
	return value.Kind() != jsontext.KindFalse && r.expectKind(value, jsontext.KindTrue, "true or false")
}

// readFlag reads an optional boolean that defaults to false.
func (r *reader) readFlag(value jsontree.Value) bool {
	return value.IsPresent() && r.readBoolean(value)
}

func (r *reader) readNumber(value jsontree.Value) float64 {
	if !r.expectKind(value, jsontext.KindNumber, "a number") {
		return 0
	}
	if digits, scale, isShort := value.GetDecimal(); isShort {
		return float64(digits) / math.Pow10(scale) // One rounding of exact operands gives the nearest value.
	}
	number, err := strconv.ParseFloat(string(value.Raw()), 64)
	if err != nil {
		r.rejectf(api.CodeInvalidValue, value, "expected a number in the range of float64")
		return 0
	}
	return number
}

// readInteger also accepts the spellings 5.0 and 5e3, where float64 holds them exactly.
func (r *reader) readInteger(value jsontree.Value, minimum, maximum int64) int64 {
	if !r.expectKind(value, jsontext.KindNumber, "an integer") {
		return 0
	}
	if digits, scale, isShort := value.GetDecimal(); isShort && scale == 0 && digits == min(max(digits, minimum), maximum) {
		return digits
	}
	integer, err := strconv.ParseInt(string(value.Raw()), 10, 64)
	isExact := err == nil
	if !isExact {
		number := r.readNumber(value)
		integer, isExact = int64(number), number == math.Trunc(number) && math.Abs(number) < 1<<53
		// The float may have rounded a fraction away, so the significant digits must be equal too.
		mantissa, _, _ := strings.Cut(strings.ToLower(string(value.Raw())), "e")
		isExact = isExact && strings.Trim(strings.ReplaceAll(mantissa, ".", ""), "-0") == strings.Trim(strconv.FormatInt(integer, 10), "-0")
	}
	if !isExact || integer < minimum || integer > maximum {
		r.rejectf(api.CodeInvalidValue, value, "expected an integer from %d to %d", minimum, maximum)
		return 0
	}
	return integer
}

func (r *reader) readTimestamp(value jsontree.Value) time.Time {
	const description = `an RFC 3339 timestamp such as "2027-01-31T08:00:00Z"`
	if !r.expectKind(value, jsontext.KindString, description) {
		return time.Time{}
	}
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(string(value.Text())))
	if year := parsed.UTC().Year(); err != nil || year < 0 || year > 9999 {
		r.rejectf(api.CodeInvalidValue, value, "expected %s", description)
	}
	return parsed
}

// viewAsString returns text without a copy, for a lookup that does not keep it.
func viewAsString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// readCollection returns nil after an error.
func (r *reader) readCollection(value jsontree.Value, catalog *schema.Catalog) *schema.Collection {
	collection := catalog.FindCollection(viewAsString(r.readKeyword(value)))
	if collection == nil {
		r.rejectf(api.CodeUnknownCollection, value, "no such collection exists")
	}
	return collection
}

// findField resolves name, and attributes a failure to the path of value.
func (r *reader) findField(name []byte, value jsontree.Value, collection *schema.Collection) (schema.FieldID, schema.Type) {
	id, found := collection.FindField(viewAsString(name))
	if !found && r.err == nil {
		r.failf(api.CodeUnknownField, value, "names the field %.80q, which collection %q does not have", name, collection.Name)
	}
	return id, collection.Fields[id].Type
}

func (r *reader) readField(value jsontree.Value, collection *schema.Collection) (schema.FieldID, schema.Type) {
	return r.findField(r.readKeyword(value), value, collection)
}
