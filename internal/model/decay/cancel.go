package decay

// Negate returns the sum whose Merge cancels s.
func (s Sum) Negate() Sum {
	for index, digit := range s.digits {
		s.digits[index] = -digit
	}
	return s
}

// IsCancelled reports whether every digit is 0. Such a sum differs from the empty one only as MayTruncate says.
func (s Sum) IsCancelled() bool { return s.digits == [digitCount]int64{} }

// MayTruncate reports whether s could keep fewer digits than the empty sum of an amount whose magnitude is at least minimum.
func (s Sum) MayTruncate(minimum Amount) bool {
	var lowest Sum
	lowest.Add(minimum)
	return s.topPosition > lowest.topPosition
}
