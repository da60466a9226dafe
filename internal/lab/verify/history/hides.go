package history

// A run also has a collection of viewers without a rank profile, of which each region therefore keeps a second copy.
// One client makes a viewer hide items of the collection with weights, and reads that viewer's page after each immediate write.
const (
	KindCreateViewers Kind = "create_viewers"
	KindWriteHide     Kind = "write_hide"
	KindQueryHides    Kind = "query_hides"
)

// FieldHidden is a set of the ids of items. No op removes one.
const FieldHidden = "hidden"
