package conformance

import (
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/getkin/kin-openapi/openapi3"
)

func loadSpecification(t *testing.T) *openapi3.T {
	t.Helper()
	specification, err := openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml")
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, specification.Validate(t.Context()))
	return specification
}

func TestSpecificationHasEveryKeyOfTheGoTypes(t *testing.T) {
	schemas := loadSpecification(t).Components.Schemas
	for name, value := range map[string]any{
		"Schema": api.Schema{}, "WriteRequest": api.WriteRequest{}, "WriteErrorResponse": api.WriteResponse{},
		"QueryRequest": api.QueryRequest{}, "QueryResponse": api.QueryResponse{}, "ShardList": api.ShardList{}, "Status": api.Status{},
		"IncrementsRequest": api.IncrementsRequest{}, "IncrementsResponse": api.IncrementsResponse{},
		"NodeList": api.NodeList{}, "DrainRequest": api.DrainRequest{}, "MembershipChange": api.MembershipChange{}, "StopCheck": api.StopCheck{},
	} {
		checkKeys(t, name, reflect.TypeOf(value), schemas[name])
	}
}

func checkKeys(t *testing.T, path string, goType reflect.Type, schema *openapi3.SchemaRef, ancestors ...reflect.Type) {
	switch kind := goType.Kind(); {
	case schema == nil:
		t.Errorf("openapi.yaml lacks %s", path)
	case slices.Contains(ancestors, goType): // A filter contains filters.
	case (kind == reflect.Struct || kind == reflect.Slice) && len(schema.Value.OneOf) > 0: // The first alternative is the object or the array.
		checkKeys(t, path, goType, schema.Value.OneOf[0])
	case kind == reflect.Pointer:
		checkKeys(t, path, goType.Elem(), schema)
	case kind == reflect.Slice:
		checkKeys(t, path+"[]", goType.Elem(), schema.Value.Items, ancestors...)
	case kind == reflect.Map && goType.Elem().Kind() == reflect.Struct:
		checkKeys(t, path+".*", goType.Elem(), schema.Value.AdditionalProperties.Schema)
	case kind == reflect.Struct:
		for _, field := range reflect.VisibleFields(goType) {
			if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); key != "" && key != "-" {
				checkKeys(t, path+"."+key, field.Type, schema.Value.Properties[key], append(ancestors, goType)...)
			}
		}
	}
}

func TestSpecificationHasEveryCodeAndReason(t *testing.T) {
	schemas := loadSpecification(t).Components.Schemas
	source, err := os.ReadFile("../../../api/error.go")
	assertion.RequireNoError(t, err)
	for pattern, enumeration := range map[string][]any{
		`Code = "(\w+)"`:       schemas["Code"].Value.Enum,
		`Reason\w+ += "(\w+)"`: schemas["Reasons"].Value.Items.Value.Enum,
	} {
		constants := regexp.MustCompile(pattern).FindAllStringSubmatch(string(source), -1)
		for _, constant := range constants {
			if !slices.Contains(enumeration, any(constant[1])) {
				t.Errorf("openapi.yaml lacks %s", constant[0])
			}
		}
		if len(enumeration) > len(constants) {
			t.Errorf("openapi.yaml lists %q, but error.go has only %d such constants", enumeration, len(constants))
		}
	}
}
