package crdt

// CountHiddenBytes returns the encoded size of the set's hidden versions and cancelled weights, up to any malformed element.
func (s Set) CountHiddenBytes() (hiddenBytes int) {
	hiddenBytes = s.countCancelledBytes()
	var stamp Stamp
	for len(s) > 0 {
		_, start, end := stamp.decodeElement(s)
		if end == 0 {
			break
		}
		if isHidden(s[start:end]) {
			hiddenBytes += end
		}
		s = s[end:]
	}
	return hiddenBytes
}
