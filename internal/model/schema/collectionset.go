package schema

// CollectionSet is a set of collections. The zero value is empty.
type CollectionSet [MaxCollections / 64]uint64

// AllCollections returns the set of every possible collection.
func AllCollections() (all CollectionSet) {
	for index := range all {
		all[index] = ^uint64(0)
	}
	return all
}

// Add adds id, which must be below MaxCollections.
func (s *CollectionSet) Add(id CollectionID) { s[id/64] |= 1 << (id % 64) }

// Union returns the collections that are in s or in other.
func (s CollectionSet) Union(other CollectionSet) CollectionSet {
	for index := range s {
		s[index] |= other[index]
	}
	return s
}

// Overlaps reports whether some collection is in both s and other.
func (s CollectionSet) Overlaps(other CollectionSet) bool {
	for index := range s {
		s[index] &= other[index]
	}
	return s != CollectionSet{}
}

// Contains reports whether s has id, which must be below MaxCollections.
func (s *CollectionSet) Contains(id CollectionID) bool { return s[id/64]&(1<<(id%64)) != 0 }
